# Bugs 1530 and 1531: a power cut passed for a fork

A model that tested a fix of [bug 769](bug-769-erase-fork-went-by-the-date.md) found both. No release has them.

**How they showed.** All sites stopped for 35 s. Meanwhile one site's `data/` was emptied (1531), or its warden had just been deleting its predecessor's folder (1530).
That site's recoveries then waited for `--erase-fork`, and the status showed no problem.

**Cause.** The fix took a folder without seal files, and a pause of the log, for signs of a rollback. It assumed that no ordinary fault removes both files.

**Fix.** It was undone. A site that is silently no longer recovered, after one ordinary fault, is worse than a loss that takes a rollback of five sites and three faults at a sixth.
No test was added, since the code is gone.
