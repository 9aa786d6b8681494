# Bug 170: a leader proposed a date that it would not vote for

**Fixed.** It took two hostile sites, two that were rebooted, and wrong clocks at the five honest ones.

**How it showed.** It was found by reading the fix of [bug 139](bug-139-step-back-of-over-a-day.md), and shown on two replicas' rules for dates. The log has stood still for 25 hours, and the clocks are behind by as much.
The three honest sites that ran all the while refuse that date. But when one of them leads, it proposes that very date, in a block that is not empty, and a rebooted site votes for it.
With two rebooted sites and two hostile ones that makes five votes. By reading, the block would then give effect to what has expired meanwhile.

**The cause.** A proposal is also its leader's vote. A leader that refuses its own clock's date falls back on its parent's, and never asks whether it would vote for that.
The others take it only while their clocks are within 20 s of the parent's date. The fix of bug 139 did not cause this: before it, all five voted.

A rebooted leader with a right but unconfirmed date did the same after a long power cut. Two honest sites whose clocks had come back at the last seal and two hostile ones then needed no other vote.

**The fix.** A leader puts its block to the test that it puts any other's to, and proposes nothing while that fails. An empty block would not do, since it replaces the site's reading, and the site then votes for the next.
If all sites refuse their own dates, no block is there to refuse. So such a site [stops its timeouts](wrong-dates.md#dates-that-stay-wrong-for-hours) as if it had refused one.

**The tests.** replica: `a_leader_proposes_no_date_that_its_uptime_shows_to_be_over_a_day_early`, which replaces two expected failures, and `a_leader_whose_date_is_unconfirmed_does_not_propose_that_of_the_last_block`.
Both were seen to fail without the fix. They play the leader's rule, and not a whole cluster.
lab: `no_block_is_finalized_whose_leader_would_not_vote_for_its_date` plays seven simulated sites, of which one is rebooted with its clock a month ahead, a month behind, or right. Only in the last case does a block of its reach the log.
The first case was seen to fail with a leader that ignores what `stamp` says.

**The cost.** A site whose clock is over a day off loses its turns, as one that is an hour off always did.
A site cannot tell a stall from an uptime that has leapt by over a day within one boot. It used to get its vote back at its next turn. Now it counts as a fault, and status says so, until it is recovered or rebooted.
Three such sites stop the log until they are rebooted, or until the operators order `take-date-back`, for which they vote.
