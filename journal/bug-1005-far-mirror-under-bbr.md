# Bug 1005: under BBR, a far mirror refuses queries (open)

**Found by** a model that tested the fix of [bug 685](bug-685-far-mirror.md).

**How it showed.** A mirror at 300 ms, with no loss and no updates, refused 4 to 8% of 90 queries a second, for 0.8 s about every 10 s. The status exited with 0. With CUBIC it refused none of 8,170, in three paired runs.

**Cause.** It was not traced. BBR probably cuts its window to four packets to measure the round trip, while the mirror has 30 small asks under way. They stall, and 500 ms of silence count as a cut.

**Fix.** None was tried.

**Test.** None. It takes the kernel's BBR, real delays and free cores.
