# Bug 774: a slow recovery begins anew, and recoveries cut transfers off (open)

**Found by** a model that read the manual for limits that no list named.

**How it shows.** A site that fetches at under 25 MB/s, and has no `transfer_mb_per_s`, can start an overdue recovery again from nothing. An AXFR that lasts longer than the time between two recoveries never ends. Neither was played on real processes.

**Cause.** The warden cannot tell a slow candidate from [one that an intruder holds](bug-779-thief-in-a-slow-candidate.md), and restarts both. A restart alone keeps the transfer's checkpoint. But if the log moves, a clean candidate takes its place, and the folder is deleted. An AXFR ends with the process that sends it.

**Fix.** None was built. [Taking turns](bug-173-refusal-as-a-held-up-replica-restarts.md#taking-turns) does not bear on it. To spare a candidate that is loading would let an intruder's files stay (Rule 6.3).
The next candidate could take the checkpoint as one more untrusted source, but it would then no longer be cold.

**Test.** `known_bug_774_a_slow_transfer_outlasts_the_period` shows the deletion. The AXFR has none.
