# Bug 215: a step back hid a stall that began before a power cut was believed

**How it showed.** In a random search that was written to break the fixes of [bug 100](bug-100-steps-beside-stalls.md#attempts-to-break-the-fixes).
All sites return from a cut of two hours with right clocks, and four of them lead. The log then stands still for an hour, and the clocks are stepped back by as much.
No site knew of that stall, and the next block gave effect to what had expired in it. That took no hostile site.

**The cause.** Until five sites have borne a cut out, it is only presumed. Readings and witnesses counted on from the reckoned date, which is still that from before the cut. So a stall that was shorter than the cut did not show.
A first attempt let them count on from the presumed date. Three sites then sufficed to have a step forward believed.

**The fix** is one rule: **the date by which expiry is judged keeps up with the uptimes, whatever it rests on.** That date is the later of the log's date and the presumed one.

- Each replica carries it on by its uptime, in its witness. If the log falls over 30 s short of that, the replica proposes only empty blocks, and votes only for empty ones whose leader says so too.
- What three sites have reached is presumed, as a jump is. One of them is honest, so two cannot hold updates up. It is believed only when five bear it out, so three cannot pass a step off as time.
- Whatever the log refutes is taken off every witness. So a step forward leaves nothing in them.

The older rule for the reckoned date stays beside it, since it needs no witness and nothing can refute it.

**What the search added.** A site that was rebooted counts what it has witnessed into its own date, and the end of an inquiry does not take that from it. It would else refute the stall that it has just shown.
And a rebooted leader voids all earlier words against its block's date, which a power cut may have made true since.

**The tests.** `a_step_back_hides_no_stall_that_begins_before_a_power_cut_is_believed` is the case that first showed it, and was an expected failure. `a_site_knows_of_a_stall_that_begins_before_a_power_cut_is_believed` has a replica's votes.
`no_mix_of_steps_stalls_restarts_and_power_cuts_revives_anything` draws 100,000 runs of six faults beside two liars. It spares only [what remains of bug 100](bug-100-steps-beside-stalls.md#what-remains), and in three runs of five it also requires that updates go on afterwards without the liars' votes.
It was seen to fail without the rule, without each of the three additions, and without the fixes of bugs [230](bug-230-stall-counted-twice.md) and [231](bug-231-stale-word-puts-the-date-ahead.md). It passed 600,000 runs once.
`a_hidden_stall_that_is_barely_a_jump_holds_updates_up_for_three_blocks` was seen to fail if a leader's word lapses 30 s before the log has reached it. All but the second play the log's clock and the voters' rule, and not whole replicas.

**The cost.**

- The clock and the witness have other formats, as part of format 6. The clock is 26 bytes longer, and 25 more for each site that shows a stall. A witness is 32 bytes longer.
- If a step forward ends during a stall, the witnesses are ahead until the log has presumed and refuted that. Updates wait for about six blocks.
- If fewer than three honest sites had witnessed such a step, they withheld their votes. That is [bug 233](bug-233-witness-of-a-step-withholds-its-vote.md), which remains for a site that was rebooted.

**A step forward** before three honest sites have led after a cut is believed with it, and updates then wait for an order. The log sees the same if five clocks have come back ahead, which is [bug 26](bug-26-valid-update-refused.md#what-remains).

## An attempt to break it

A reader who wrote none of the fixes of bugs 100, 215, 230 and 231 ran a search of its own, on the log's clock and the voters' rule, with 100,000 runs of each kind.
It adds reboots in the middle of a stall, sites that see a block late, uptimes that err by up to 1%, clocks that differ by seconds, and witnesses that are restored from a backup.
Its two liars use the whole skew, forge every field of a witness, and vote or fall silent as they like.

| Faults besides stalls, handovers and sites that are down | Result |
|---|---|
| Reboots, with right clocks | Nothing. Two liars neither stopped updates nor moved the date. |
| Reboots and steps back, or steps both ways | What had expired took effect: [bug 232](bug-232-rebooted-site-refutes-a-stall.md). The date ended a little ahead: [bug 234](bug-234-step-back-after-a-stall-puts-the-date-ahead.md). |
| Steps forward, or both ways | Updates waited: [bug 233](bug-233-witness-of-a-step-withholds-its-vote.md). In about one run of 4,000, some honest leaders still lose their turns a minute later, while others execute. |

Nothing overflowed, and no signature started late, so bug 230 did not return. Two runs with two rebooted sites ended in need of an order. In both a third was replaced during the step, just after a stall of its length, and bore it out. That [remains](#what-remains).
By reading, the clock is a function of the blocks alone, so a witness cannot make replicas diverge, and no date gives a verdict. One wrong clock gets no block finalized.

**The file `witness`** was tried once on real processes, with two sites stopped so that the restarted replica's vote was needed. That a restart remembers a stall was not tried there, but only that the file is read.

| The file | Result |
|---|---|
| As it was left, or an old copy | The next update was saved within 4 s. |
| Torn, too short or too long | The same. |
| A folder, a pipe, or a link to `/dev/full` or out of the data folder | The same, and nothing was written outside. |
| An hour ahead, of another boot | The same. |
| An hour ahead, forged for this boot | The site withheld its vote, until the other two were back and had overruled it. |
| Forged with dates that overflow | The replica panicked, and its warden began a recovery. Its successor voted. That takes a thief in that incarnation, who can stop it anyway. |

## What remains

This remains only below level 8. Two sites are rebooted in a stall, and the clocks are stepped forward by its length. Two liars bear that out, and so does a third site that has a handover before it leads.
Its void reading has the uptime from before the stall and the date from after it, so it counts the stall twice. With five such words the step is believed, and once the clocks are set right, updates wait for `take-date-back`.
Nothing that has expired takes effect.

At level 8 a void reading keeps its own date, if that is earlier than the reckoned one. The successor then refutes what its predecessor would have. A thief gains nothing by leaving a low date, since the reckoned date never goes back.
`a_site_that_is_replaced_after_a_stall_bears_out_no_step_of_its_length` plays the log's clock, and `known_bug_215_nor_at_level_7` plays the same without the fix. There is no known cost.
