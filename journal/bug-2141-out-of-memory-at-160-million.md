# Bug 2141: with 160 million names, a recovery can use up 32 GB

**Partly fixed.** [The runs on seven machines](where-the-time-goes.md) showed it twice. No saved update was lost.

**At the end of the founding,** with cff48015, the kernel killed Washington's replica as its first recovery ran. It had 14.1 GB of private memory. It was back after 31 s.

**After 1.8 million updates in 13 minutes,** with d0c893a8, Sao Paulo's replica had 6.9 GB of private memory beside 17.8 GB of segments. Its candidate grew to 9.3 GB, and the kernel killed first the replica and then the candidate.
The site was still catching up a minute later, when the runs ended. Dallas had no memory left during its own recovery.

**Likely cause,** by reading. Changed buckets stay on the heap until their segments are written anew, and a candidate builds its own copy of them. The machines had only 3 to 4 GB of free disk, which may have kept the segments from being written.
docs/sizing.md advised 100 GB of disk for this load, so these machines were too small. But the replica's limit counts neither the candidate nor those buckets' full size, and the warden begins a recovery that cannot fit.

**Fix.** During a recovery the warden reads the available memory five times a second, on the machine and in its cgroup. If that and the free swap are less than a sixteenth of the candidate's heap, it gives up a candidate that has no ticket yet.
The kernel would have killed the larger process, which serves and votes. After three such candidates the old replica is suspended, once the cluster can spare its vote.
To kill the process would have been simpler, but every other candidate would then be cold, and fetch the whole zone. To lower the replica's `oom_score_adj` would let a hostile one get the warden killed.

**Tests.** `when_memory_runs_out_candidates_give_way_until_the_vote_is_spare`, and with real processes and a false `/proc/meminfo`, `on_a_machine_without_memory_candidates_give_way_and_the_recovery_ends_all_the_same`. No memory really ran out in them, and the large run was not repeated.

**Still open.** Such a site is down during the suspension. A process can also grow faster than the warden looks, or after it has a ticket.

**Left to try.** The same run with enough disk. A candidate that shares its predecessor's changes through a segment.
