# Bug 2226: a thaw under a wrong date got later freezes refused

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A thaw was carried out while the clocks were 12 hours ahead. Even after `take-date-back`, each freeze that was proposed without the sites was refused.

**Cause.** The fix of [bug 2100](bug-2100-fresh-freeze-is-refused.md) compares such a freeze with the date of the last thaw, which stayed in the future.

**Fix.** No thaw lies in the future: each block lowers that date to the log's latest. That also covers a wrong date that ends without an order, and the raise to level 10.

**Cost.** A freeze that was proposed between such a thaw and the correction is still refused, and can be proposed again.

**Test.** `a_thaw_under_a_date_that_was_ahead_voids_no_later_freeze`.
