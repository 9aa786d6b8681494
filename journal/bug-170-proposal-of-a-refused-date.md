# Bug 170: a leader proposes a date that it would not vote for

**Open.** It takes two hostile sites, two that were rebooted, and wrong clocks at the five honest ones.

**How it showed.** It was found by reading the fix of [bug 139](bug-139-step-back-of-over-a-day.md), and shown on two replicas' rules for dates. The log has stood still for 25 hours, and the clocks are behind by as much.
The three honest sites that ran all the while refuse that date. But when one of them leads, it proposes that very date, in a block that is not empty, and a rebooted site votes for it.
With two rebooted sites and two hostile ones that makes five votes. By reading, the block would then give effect to what has expired meanwhile.

**The cause.** A proposal is also its leader's vote. A leader that refuses its own clock's date falls back on its parent's, and never asks whether it would vote for that.
The others take it only while their clocks are within 20 s of the parent's date. The fix of bug 139 did not cause this: before it, all five voted.

**Why it is not mended.** That turn is also how a site whose uptime has leapt by over a day gets a new reading, and with it its vote back. Three mends were weighed. Only the first was played, and the others fail by reading.

- *The leader proposes an empty block.* That executes nothing. But the log takes the block's uptime for false and replaces the site's reading, so the site votes for the very next block, whatever is in it.
- *The leader gives its turn up.* A site whose uptime has leapt then stays out until it is replaced or rebooted. Three such sites stop the log.
- *It gives its turn up only while the log stands still.* One or two such sites then get their votes back. But three stop the log, and so does one beside two sites that are down, where the log now goes on.
  And old blocks that arrive late, after the stall, look like a log that moves.

The site cannot tell a leap from a stall by its own clocks. It would need its peers' uptimes, which they do not report outside their blocks. That change of the protocol was not tried.

**The tests.** replica: `known_bug_170_a_leader_proposes_a_date_that_it_would_not_vote_for` and `known_bug_170_even_an_empty_block_makes_its_leader_forget_the_stall`. They play the leader and at most one voter, and not a whole cluster.
