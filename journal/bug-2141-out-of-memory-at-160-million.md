# Bug 2141: with 160 million names, a recovery can use up 32 GB

**Open.** [The runs on seven machines](where-the-time-goes.md) showed it twice. No saved update was lost. No fix has been tried, and no test shows it.

**At the end of the founding,** with cff48015, the kernel killed Washington's replica as its first recovery ran. It had 14.1 GB of private memory. It was back after 31 s.

**After 1.8 million updates in 13 minutes,** with d0c893a8, Sao Paulo's replica had 6.9 GB of private memory beside 17.8 GB of segments. Its candidate grew to 9.3 GB, and the kernel killed first the replica and then the candidate.
The site was still catching up a minute later, when the runs ended. Dallas had no memory left during its own recovery.

**Likely cause,** by reading. Changed buckets stay on the heap until their segments are written anew, and a candidate builds its own copy of them. The machines had only 3 to 4 GB of free disk, which may have kept the segments from being written.
docs/sizing.md advised 100 GB of disk for this load, so these machines were too small. But the replica's limit counts neither the candidate nor those buckets' full size, and the warden begins a recovery that cannot fit.

**Left to try.** The same run with enough disk. A candidate that shares its predecessor's changes through a segment.
