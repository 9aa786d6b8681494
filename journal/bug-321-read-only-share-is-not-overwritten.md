# Bug 321: a share that was read-only was removed without being overwritten

**Fixed.**

**How it showed.** It was found by reading, and then shown in a unit test. If an administrator had made a file of secrets read-only, as by `chmod 400`, the warden removed its name and reported success. Its bytes stayed on the disk.

**Cause.** The warden overwrites only what it can open for writing.

**Fix.** It first makes a plain file with one name writable, as it does with folders.

**Test.** `a_secret_that_is_read_only_is_overwritten_too` was seen to fail without the fix. It also requires that no link leads the warden to change another file's mode.

**Cost.** One more system call for each file that is removed.

**Limits,** by reading. A file that has a second name, or that the warden still cannot open, such as another user's, is removed without being overwritten.
