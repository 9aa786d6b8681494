# Group commit for votes

## The problem

In 0.2.0 each millisecond of a flush added 16 ms to an update, and 11 ms once the witness had [one file](one-witness-file.md). Three sites whose flushes took 200 ms made updates take 14 s, while the status said OK.

Simplex's voter signs a vote, waits for the flush, and only then sends it and takes the next message. Our journal made it wait for the witness too. So the engine stood still for two flushes after each vote.
A view's proposal waited for the last view's vote to finalize, and a stable leader's 166 votes a second would have filled the engine at 3 ms a flush.

## What was built

1. **The engine does not wait.** Its flush returns at once, and an outlet holds the vote until it is on disk and with the witness. One record takes all that was signed during the last flush, and the witness is written while the journal takes the next.
2. **Files are replaced without a wait.** A new file takes three flushes, and the next vote used to wait for it. With slow flushes the file that was made ahead was even thrown away as too old. Now the old file stays in use until the new one is ready.
   The files of blocks are made and removed beside the appends too. That was done last, and its gain by itself was not measured.
3. **`slow-disk`.** A site reports that when every flush of 3 s took 100 ms or more. It goes by the quickest flush, so a busy machine raises no alert.

The trap is that Simplex counts its own vote as soon as it has sent it. It can then make a certificate with a signature that a power cut would make the site forget.

| Way to prevent that | Verdict |
|---|---|
| The scheme refuses to assemble such a certificate | Simplex panics if a verified quorum does not assemble |
| The engine waits whenever it has made one | A site that the others need makes one in every view, so nothing would be grouped |
| All that the engine gives out waits for its latest vote | A finalization would wait for the votes of later views, which is one more stage |
| **A certificate, and its report, wait for the own vote of the same view and kind** | Chosen |

A nullification that counts an unsent vote still stops the engine. Otherwise it could enter the next term while the report was held, and the pacemaker would give that term up too.
At first each vote to nullify stopped it. A slow site that had quit a term then gave up one pipelined view after the other, for two flushes each, and read the waiting nullification after 4 s.
The simulator also caught a vote that left without being on disk. The engine had finalized and pruned its view before the flush began. A section now stays until its votes have left.
We first held the call to certify as well. That is needless, since the vote to finalize lies behind the vote to notarize in the journal. It cost a slow site a whole stage.

## Figures

Seven real sites with witnesses, 10 ms apart, took 100 updates a second. A preloaded library delayed each `fsync` and `fdatasync`. The programs were of the `quick` profile, on four busy cores,
and each figure is the median and the p99 of one run of 600 updates, in ms.

| Rotating leaders | No delay | 10 ms at all | 20 ms at all | For each ms | 200 ms at three |
|---|---|---|---|--:|---|
| Before | 125, 167 | 235, 313 | 342, 445 | 10.9 | 13,942, 16,774 in 0.2.0 |
| Changes 1 and 2, with the call to certify held | 119, 182 | 192, 248 | 266, 345 | 7.4 | 1,603, 3,143 |
| The same, with that call not held | 132, 189 | 191, 254 | 274, 351 | 7.1 | 1,406, 2,681 |

Under a stable leader those cores were too few for small differences, so the next table is of the simulator, with one seed and 800 to 1,200 updates. Its delays are added to flushes of 0.2 to 4 ms, also at the witness.

| A stable leader | No delay | 3 ms at all | 10 ms | 20 ms | For each ms |
|---|---|---|---|---|--:|
| Group commit | 69, 83 | 91, 109 | 150, 255 | 253, 457 | 9.2 |
| And deadlines that allow for flushes | 69, 83 | 91, 108 | 142, 157 | 241, 282 | 8.6 |
| And the witness beside the journal (below, not in the product) | 65, 79 | 81, 97 | 126, 147 | 201, 224 | 6.8 |

The target of 5 ms for each millisecond is missed.

With 200 ms at three sites the deadlines decide. Left to the back-off, they cost several honest leaders their terms, and the slowest update took 6,265 ms. So each site says in its heartbeats how long its flushes take,
and a deadline allows for those of the quickest quorum. Two hostile sites cannot raise that. A flush that is still under way counts too, or the first slow one would cost a term before anybody had measured it.
The slowest simulated update, with the onset, then took 1,236 ms for two choices of three sites, and 1,667 ms for two that include the leader. With all seven that slow it took 2,437 ms.
On real processes it took 1,165 ms beside a quick leader, and 2,549 ms with three other slow sites. With the files of blocks off that path, and later changes to the pacemaker, those two runs gave 1,242 and 1,377 ms.

## Why a vote takes two flushes in a row

Suppose that the journal and the witness are flushed side by side, and the vote leaves when both are done. Two histories then leave the same files: the power fails after the witness's flush alone, or the vote is sent and the disk is restored to just before it.
Promise D100 says that the first site goes on, and D59 that the second does not. A witness that reserves views ahead has the same two histories. The model `flushes` finds both horns, as `tells-before-flush` and `excuses-last-record`.

So three votes in a row take six flushes. When flushes follow each other without a pause, each also waits for half of the one before, which makes nine.

There is a way out for votes to notarize. Such a vote saves no update and forbids only a second of its kind, so the second site could go on too, if it never notarizes the views that its witness names.
[That is built](../experiments/witness-beside-flush/README.md), and needs no new format. It is not in the product, since a restored disk would no longer always be caught. A vote to finalize cannot be treated so:
a site that may have cast one must not nullify that view, and after a power cut at three sites the term could never end.

Not tried: the voters could begin their flush when the block arrives, which is before the leader's own vote does. That would save two flushes and keep both promises, but Simplex starts only on the leader's vote.
Nor were writes into space that was written ahead, which would save about 0.1 ms a flush.

## A hole in the old order

A machine is restored with its memory, and has lost one vote. Its replica flushes another in the same place, and tells the warden before that has read the witness. The warden compared the file with what it had been *told*, found nothing later, and let the second vote go.
It now compares the file with what it has last *written*, and convicts the disk whatever its journal has gained since. The mutant is `compares-with-memory`, and the test `nor_one_that_brings_its_journal_as_far_again`.

The model then found what is left of it. If the power fails after the second flush and before that read, the next warden finds a journal as long as the witness says. That takes a restore with memory, and a power cut within 100 ms of it.
The cure is a digest of the last record in the watermark, which changes the witness's format. It is not built (`known_bug_784_nor_a_power_cut_just_after_a_restore_with_memory`).
