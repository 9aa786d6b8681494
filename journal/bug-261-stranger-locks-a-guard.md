# Bug 261: any user of a guard's machine could silence it

**How it showed.** In an attack on [the fix of bug 256](bug-256-two-guards-write-at-once.md), on real processes. The user `nobody` ran `flock` on a guard's state folder and its files, which it could only read.
After the next update the guard answered none of four queries, and `septet status` had not ended after 10 s. By reading, the systemd unit hides its folder from other users.

**Cause.** `flock` needs only an open file. The fix of bug 256 waited for locks on files and a folder that all could open.

**Fix.** Only those who can write to the folder can open a file that is locked. The floors are made so, and the seal has a new, empty file for its lock, which ends in `.lock`.
One that root makes is given to the folder's owner. A time limit on the wait would have brought bug 256 back.

**Test.** client: `a_stranger_who_locks_all_that_it_can_read_holds_no_guard_up`, which was seen to fail without the fix. Run again, the first case locked only the folder and the seal, and held nothing up.

**Cost.** One more file. Floors that an earlier build has made keep their permissions. A guard that is stopped while it holds a lock still holds up the others in its folder.

**An attempt to break it** found [bug 291](bug-291-lock-shuts-out-a-group.md), by running. By reading, a stranger can open no file that is locked, and no program waits for a lock on the seal or the folder.
