# Bug 1010: one unusable record at the apex made `sync` skip the whole zone

**Found by** a model that tested the fixes of `sync` and of orders.

**How it showed.** With a DS at the apex, it sent nothing and reported one skipped name.

**Cause.** The fix of 1000 spared all below any unusable name.

**Fix.** It spares only what lies below an unusable delegation, since nothing else hides records.

**Test.** `an_unusable_record_that_hides_nothing_holds_up_no_name_below_it`.
