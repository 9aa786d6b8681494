# Bug 850: the status counted no fault while updates stood still

**Found by** a model that tested a record of clients.

**How it showed.** With three sites at `memory_mb`, all updates stopped, and the status said "can take 2 more faults".

**Cause.** The limit raised only the same kind of problem as 80% of it does.

**Fix.** A site at its limit votes for no update, so it counts as a fault. Its metric `can_vote` is 0, so the alerts count it too.

**Test.** `a_site_at_its_memory_limit_is_a_fault`.
