# Bug 246: five sites with slow disks hardly finalize a block

**Open.** It costs time. No wrong answer and no loss was seen. No fix has been tried.

**How it showed.** In `HARSH=1 power-cuts.py` (seed 9440607), changed so that each site took 0, 60 or 150 ms on average to flush its votes. After a power cut five sites returned, and no update was saved in 60 s.
About ten blocks were finalized together every 15 to 30 s. In between the sites had no leases, and served on pledges.

It takes no power cut. Two sites were killed and five restarted, with 60, 150 and 150 ms at three of them. In 48 s the log moved three times. A build from before the fixes of [bug 171](bug-171-slow-disk-refuses-everything.md) and [bug 245](bug-245-backlog-of-a-slow-disk.md) moved twice, so those did not cause it.

**Cause, as far as it is known.** So blocks are notarized, and it seems that a site gives each view up before it can vote to finalize, and all five votes are needed. The back-off should cure that. But the sites log about every 6 s that their timeouts are now longer, so something keeps setting it back.
By reading, that is one of the calls of `Backoff::limit` in `consensus/timer.rs`: for a block that came on time, for a site's return, or for the end of a slowness. Which of them was not found out.

**Test.** It has no expected failure yet. The promise check's scenario `five-slow` plays it on real processes, where two updates of four were not saved within 10 s.
The simulator did not show it in four seeds, with 1 ms between the sites and all files of those three as slow: updates never stopped for 12 s.
