# Bug 262: a passing read error made a guard forget what it had seen

**How it showed.** In an attack on [the fix of bug 255](bug-255-guard-erases-anothers-history.md), on real processes, with `strace` giving I/O errors. A guard that could not read its seal warned, answered, and wrote over the file.
In the test below, version 5 so took the place of version 10, after which a rollback would be missed. A guard that could not read `.floor`, `.exposed` or `.signed` answered without a warning.
By reading, its serial could then fall, and it could sign a repeated update again.

**Cause.** Each of these reads took any error for an empty file.

**Fix.** A seal or a floor that cannot be read is not written, and is tried again a second later. A guard whose disk fails to read one of the four does not start, and names the file.
A missing or damaged file, and a folder that the user may not read, are treated as before. A seal is now readable whatever the umask, and one that cannot be decoded is set aside as damaged, so that neither stops the saving for good.

**Tests.** client: `a_seal_that_cannot_be_read_is_not_written_over` and `a_guard_does_not_start_while_it_cannot_read_what_it_remembers`. Both were seen to fail without the fix, the second at its first file.
Run again, the first case started no guard for any of the four, and the seal stayed. An error in reading a floor while the guard runs has no test.

**Cost.** If the error lasts, the guard stays down until someone moves the file away.

**An attempt to break it,** by reading only, tried an error at each read, at the start and later, and found no file that is then written over. A guard whose user has lost the right to read its floors still starts from zero, as the fix says.

A second reader, also without running it, noted that a guard answers while its floor can be neither read nor written. If it is ended before the disk recovers, it starts from the older floor.
