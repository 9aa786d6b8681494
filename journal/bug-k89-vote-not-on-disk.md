# Bug K89: an engine sent votes that its journal no longer had

**How it showed.** Seeds 9300000021 and 9300000633, two of a thousand new ones, broke promise P2 with "it sends a vote that is not on its disk". The model that had written the stable leader found them.

**Cause.** We printed the vote and the call that sent it. In both seeds it was a repetition from `consensus/resend.rs`, by an engine whose epoch was over.

- An engine runs on until the block that ended its epoch is sealed. In an outage that takes long, and it goes on finalizing void blocks and pruning its journal.
- `Blocks` forgets the finalized view of an epoch once the head has left it, and then gives 0.
- So the engine took its votes of views 143 and 79 for open while it was in views 154 and 101, and repeated them past the outlet.

Those votes had been on disk, and a later view was final. So these two runs could not have forked. The checker was right all the same, and is unchanged: nothing made sure that a vote which leaves is in the journal.

**Fix.** The journal keeps each section as it was last flushed, and forgets one before the flush that may drop it. The outlet looks for the vote's signature there each time that it sends one.

| Vote | If the signature is missing |
|---|---|
| New | It stays, with all certificates that rest on it, and the replica stops as it does for a failed disk |
| Repeated | It is dropped |

Repetitions now pass the outlet too. An engine's journal is closed before the engine is ended, so no vote leaves while its files are removed.

**Cost.** One search of about a kilobyte for each vote, and a second copy of the open sections.

**Wrong guesses.** A review by reading had three candidates. The first, a repetition after pruning, was right. We expected the race between a finalization and a slow repetition, which the code already guarded against, and not the forgotten epoch.
The other two were a journal that is removed under a running engine, and a vote that Simplex signs only at its second attempt and never writes. Neither was seen, and the same check now covers both.

**Tests.** `an_engine_that_outlives_its_epoch_sends_no_vote_that_is_not_on_disk` runs both seeds. Seeds drift as the code changes, so `a_vote_is_repeated_only_while_the_journal_holds_it` and `a_vote_that_the_engine_has_not_written_never_leaves_and_raises_the_alarm` play the rule itself.
The outlet's older tests wrote a dummy byte for each vote, and now write the vote.
