# Bug 256: of two guards that wrote at the same moment, the one that knew less could win

**How it showed.** [Bug 187](bug-187-shared-seal-set-back.md) had left the suspicion, and two threads showed it. For the seal it took two attempts, since a flush lies between reading the file and replacing it.
The floor fell in 40 of 2,000 attempts. A guard that restarts after that has forgotten a roster, or can show a lower serial.

**Cause.** Each read the shared file, took the greater value and wrote it, with no lock.

**Fix.** They hold `flock` meanwhile: on the folder for the seal (now on a file of its own), and on the file for a floor.

**Tests.** client: `of_two_programs_that_save_at_the_same_moment_the_later_seal_is_kept` and `of_two_guards_that_raise_the_floor_at_the_same_moment_the_higher_is_kept`. They are the cases that first showed it, and both were seen to fail without the fix.

**Cost.** Two more system calls each time that a floor rises. A program that is stopped while it holds a lock holds up the others in that folder until it goes on or ends: their saving, or for a floor their answers.
On a file system without locks nothing has changed.

**Tried against the fix,** by running. Any user who could read the folder could hold the locks, which is [bug 261](bug-261-stranger-locks-a-guard.md). A thief in a replica's sandbox could not open the site's folder, and so could not take the warden's lock.
It did lock `data/`, `secrets/`, its own two folders and its seals, and was replaced all the same.
