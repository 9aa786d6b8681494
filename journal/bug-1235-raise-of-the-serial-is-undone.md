# Bug 1235: an order for the apex undid a raise of the serial in its block

**Found by** a model that tested the core.

**How it showed.** `raise-serial` and a `set-records` at the apex came into one block. Both were confirmed, but the serial stayed low. No site that had missed that version could follow its step, so it refused all queries, and one more fault stopped the updates.

**Cause.** `Draft::serial` gave the serial of the last finished version, while the draft's other readers give what it holds now. So the second order wrote the old serial back, and the books still counted the skip.
For the same reason two raises in one block added up, and a raise could end on serial zero.

**Fix.** `Draft::serial` includes the edits so far. Below level 8 nothing changes the serial before a version is finished, so no result there changes.

**Test.** ledger: `a_raise_of_the_serial_holds_beside_other_orders_of_its_block`.

**Cost.** None.
