# Bug 1232: the changelog lacked some changes that break programs

**Found by** a model that ran programs which follow the manual of release 0.1.0.

**How it showed.** A back end's `sync` exited with 1 where a record of the registry's differed, and created no name that an uncounted owners file did not list. By reading, `operators::history` and a guard's reply to a repeated message had changed too.

**Cause.** The fixes rewrote the manual, and added no step.

**Fix.** Each has its row in the changelog, as have the side effects of bugs 860 and 980. No test reads the changelog.
