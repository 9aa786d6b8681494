# Bug 777: some orders can undo a newer change (open)

**Found by** a model that read the code and the manual.

**How it showed.** An `unlock` that was checked at level 7 undid a `lock` of level 8.

**Cause.** Only orders that the sites have checked carry what they replace, and lower levels bind fewer kinds.

**Fix.** None yet. Such an order is void after a week at most.

**Test.** `known_bug_777_an_order_that_was_checked_before_the_raise_undoes_no_later_one`.
