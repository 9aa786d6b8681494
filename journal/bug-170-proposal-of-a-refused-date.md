# Bug 170: a leader proposes a date that it would not vote for

**Open.** It takes two hostile sites, two that were rebooted, and wrong clocks at the five honest ones.

**How it showed.** It was found by reading the fix of [bug 139](bug-139-step-back-of-over-a-day.md), and shown on two replicas' rules for dates. The log has stood still for 25 hours, and the clocks are behind by as much.
The three honest sites that ran all the while refuse that date. But when one of them leads, it proposes that very date, in a block that is not empty, and a rebooted site votes for it.
With two rebooted sites and two hostile ones that makes five votes. By reading, the block would then give effect to what has expired meanwhile.

**The cause.** A proposal is also its leader's vote. A leader that refuses its own clock's date falls back on its parent's, and never asks whether it would vote for that.
The others take it only while their clocks are within 20 s of the parent's date. The fix of bug 139 did not cause this: before it, all five voted.

**Why it is not mended.** Such a leader would have to give its turn up. But that turn is also how a site whose uptime has leapt by over a day gets a new reading, and with it its vote back.
Without it, that site would stay out until it was replaced or rebooted. A mend that keeps both was not reached.

**The test.** replica: `known_bug_170_a_leader_proposes_a_date_that_it_would_not_vote_for`. It plays the leader and one voter, and not a whole cluster.
