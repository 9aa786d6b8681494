# Bug 1401: a used-up pool of outcomes was reported as a full quota

**Found by** a model that checked its record of clients' requests.

**How it showed.** Four registrars had filled the pool of outcomes. A fifth, with 10 of its 1,280, was told that its own quota was full.

**Cause.** `barred` did not tell the pool from the quota.

**Fix.** It does, and the reply has the code 49156, as the manual says. Execution is the same.

**Test.** `registrars_with_the_default_share_four_quotas_and_each_keeps_a_part_of_its_own` now checks both reasons.
