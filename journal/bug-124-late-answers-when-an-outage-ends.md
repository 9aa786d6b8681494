# Bug 124: when an outage ends, a few answers come late

**Open.** It costs time, and never a right answer.

**How it showed.** In [the promise check](promise-check.md), D8 allows an answer 500 ms, and 100 ms for the way. In the first two seconds after an outage under load, some took up to 0.9 s:
83 of 178,056 in `many` (9440025), 65 of 64,991 in `three-left` (9440101), 62 of 186,364 in `bridges` (9440104) and 6 of 143,840 in `liars` (9440018). Some were answers, and some SERVFAIL. A later run of `many` had 217, of up to 1.1 s (9440050).

**Cause.** It was not established. At that moment each site works off about a thousand updates that have waited, on one core or less, and the runs' use of the cores rises by half or more.
The waiting room already gives up sooner for 4 s after an outage (`Timing::unsteady`), since it may notice a deadline late. So it is most likely a mild form of [bug 70](bug-70-dark-under-overload.md).
But in `many` the run used only five to seven of its eight cores, counted by the second.

**Test.** Only those scenarios show it, since computing is free in the simulator, and it has no expected failure.
In two simulated runs at 300 updates a second, three sites were paused for 4 s. No query waited for more than 512 ms, which is within what the check allows.
Pausing the survivors too would make answers late by construction, and say nothing of this bug's cause.
In six more runs at that load, three sites were cut off for 4 to 9 s. No query waited for more than 510 ms.
