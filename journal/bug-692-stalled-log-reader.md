# Bug 692: a stalled reader of the log hung the warden

The other part of this bug is [a hung witness](bug-692-hung-witness.md).

**Found by** a model that tested the core.

**How it showed.** The program that read a warden's standard error stopped. Once the pipe was full, the site had no more recoveries, and a replica that was killed stayed down. The status showed no problem.

**Cause.** The warden's own thread wrote each line, and blocked. A mirror's warden and a guard did the same.

**Fix.** In those three, another thread writes standard error, from a queue of 256 lines. A caller waits up to 250 ms for its line, so that last words are not lost. After one has waited in vain, none waits until the queue is empty.

**Test.** septet: `a_warden_goes_on_when_nobody_reads_its_standard_error` was seen to fail without the fix.

**Cost.** Lines that do not fit into the queue are dropped. A warden's log file still has them.
