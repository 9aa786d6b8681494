# Bug 2273: `history` listed orders about a neighbouring host

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** `co` had an owner and no records. Orders about the address of `www.co` appeared in the history of `a.co`, and pushed its own changes out.

**Cause.** The fix of [bug 2227](bug-2227-log-omits-orders-about-glue.md) notes such an order under `co`, and `history` took any entry with another name's record for a delegation's.

**Fix.** An order about a name above that is neither registered nor delegated counts only if it has a record of the name that was asked for. Only the reader changes.

**Test.** `an_order_about_a_host_below_a_suffix_is_not_in_the_history_of_its_neighbours`.
