# Bug 850: the status counted no fault while updates stood still

This bug is open, and has no test yet.

**Who found it.** A model that tested a record of clients.

**How it showed.** With three sites at `memory_mb`, all updates stopped, and the status said "can take 2 more faults".

**Cause.** By reading, the limit raises only the same kind of problem as 80% of it does.

**Fixes.** None was tried.
