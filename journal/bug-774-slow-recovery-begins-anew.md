# Bug 774: a slow recovery begins anew, and recoveries cut transfers off (open)

**Found by** a model that read the manual for limits that no list named.

**How it shows.** A site that fetches at under 25 MB/s, and has no `transfer_mb_per_s`, can start an overdue recovery again from nothing. An AXFR that lasts longer than the time between two recoveries never ends. Neither was played on real processes.

**Cause.** The warden cannot tell a slow candidate from [one that an intruder holds](bug-779-thief-in-a-slow-candidate.md), and restarts both. An AXFR ends with the process that sends it.

**Fix.** None was tried. A restarted candidate could keep the parts that it has fetched, and check them against the seal.

**Test.** `known_bug_774_a_slow_transfer_outlasts_the_period` shows the restart. The AXFR has none.
