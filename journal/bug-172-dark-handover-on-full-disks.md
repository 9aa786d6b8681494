# Bug 172: if all disks fill up during a site's handover, it can refuse for the whole outage

**Open.** It takes more than two faults, and no answer is wrong. It breaks D9 and D41 of [the list of promises](../docs/promise-list.md), and Rule 4 of [the promise check](promise-check.md).

**How it showed.** In `septet-check run --disasters --guard --seed 9440213` at 8d60625, all seven disks were full for 8 s, just after every site had begun a recovery.
From 2.4 s into that until its end, site 1 refused all 408 queries about delegations. The other six and the guard served a third of those, and refused the rest, as they may with what is in doubt.
The check counted 30 refusals and 24 gaps against the run. The machine was busy with other work. An earlier run (9440110) had refusals for 0.9 s in the same scene.

**Cause.** It was not established. By the log of site 1, its warden took the recovery for held up 1.7 s after the disks had filled. The candidate ended since it could not write its `mark`, and was started again.
The old replica ran again only 5.5 s later, because "the log stands still". The warden of site 2 also took its recovery for held up, but its candidate did not end, and it served.
So the likely cause is a suspension that began just as the log stopped ([bug 49](bug-49-fifth-vote.md)), with a candidate that only stood in and could not serve in an outage.

**Test.** It has no expected failure yet, and was seen once. No fix was tried.
