# Bug 1421: `sync` undid a later order that had changed nothing

**Found by** a model that tested the operators' tools.

**How it showed.** A dump had a hold that the cluster had missed. The operators then ordered `release`, and `sync` put the name on hold.

**Cause.** The fix of bug 883 noted only the updates that change nothing, and not such orders.

**Fix.** Level 8 notes each name that an order for names finds as it should be, as `confirmed`. Lower levels cannot, as in bug 883.

**Cost.** One write to the history for each such name.

**Test.** `so_does_a_later_order`, which failed before the fix.
