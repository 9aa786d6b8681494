# Bug 1460: the simulator's operators did not repeat a void order

**Found by** a model that read the simulator, to see why seed 8200000538 failed.

**How it showed.** The operators took the date back, and no update was saved within 10 s. We blamed [bug 502](bug-502-benched-site-waits-for-its-turn.md), and let the seed's test excuse any such wait.

**Cause.** The log had stood still for 100 s. The operators proposed the order just after its first new block, and 0.75 s later the odometer had taken in 98 s of that standstill. The order then seemed too old, and did nothing.
That is by design: the odometer keeps a step back of the clocks from reviving an old order. [The runbook](../docs/runbooks/wrong-date.md#take-a-wrong-date-back) says that the end of a standstill voids a proposal, and to propose it anew. The simulator's operators never did.

**Fix.** They propose it anew if the status still asks for it, and the odometer has leapt by over 30 s. An order that is lost in any other way still fails the run. The programs are unchanged.

**Test.** `a_date_that_is_taken_back_beside_two_hostile_sites_breaks_no_promise` excuses nothing. Its seed was seen to fail without the fix.
