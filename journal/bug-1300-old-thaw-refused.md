# Bug 1300: for a week after the raise, the program of 0.1.0 could freeze and not thaw

**Found by** a model that tried to break the fix of [bug 777](bug-777-unbound-orders.md).

**How it showed.** Each new `thaw` was refused as changed, so all updates stayed refused.

**Cause.** That release gives a thaw no condition at any level, so it looked like an order from before the raise.

**Fix.** The raise voids no thaw.

**Cost.** A thaw from before the raise can end a later freeze, as one that is kept ready can.

**Test.** `an_order_that_was_checked_before_the_raise_undoes_no_later_one` now has such a thaw.
