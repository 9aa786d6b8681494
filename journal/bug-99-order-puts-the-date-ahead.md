# Bug 99: an order to take the date back could put it hours ahead

**How it showed.** In tests of the ledger, written to break the fix of [bug 27](bug-27-expired-takes-effect.md). All clocks were right, and yet the order left the log's date ahead, so that updates got SERVFAIL until another one.
That happened if the order was proposed during a stall. One hostile leader could also bring it about, when status had suggested the order for clocks that had been set forward: it feigned a reboot in the block that carried the order.

**The causes.** The order set the operators' date plus its own age by the odometer, even if that was far later than its block's date. A reading from a stall is too low by that stall. And a feigned reboot brought a refuted step
into the odometer again.

**The fixes.** The order does nothing in a block whose date is over 30 s earlier than its age allows. The odometer leaves a refuted step out.

**The tests.** `an_order_that_was_proposed_during_a_stall_puts_the_date_no_further_ahead` and `a_leader_that_feigns_a_reboot_neither_spoils_an_order_nor_has_it_put_the_date_ahead`. Both were seen to fail without the fixes.

**The cost.** An order that was proposed during a stall which has since ended by itself is never executed, and must be proposed anew.
