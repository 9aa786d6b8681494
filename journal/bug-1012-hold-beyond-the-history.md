# Bug 1012: bug 981 remained once the hold had left the name's history

**Found by** a model that tested the fixes of `sync` and of orders.

**How it showed.** After 16 further changes, the older `release` lifted the newer hold.

**Cause.** With no change of the holds on the page, both states looked alike.

**Fix.** The order is then bound to the number of changes that have dropped off.

**Test.** `a_release_lifts_no_newer_hold_that_has_left_the_names_history`.
