# Bug 622: a transfer that broke off passed as whole

**Found** by a model that tested real inputs.

**How it showed.** dig tried again and appended that attempt. `sync` deleted 637 of 20,000 names.

**Cause.** Any second SOA counted as the closing one.

**Fix.** A transfer is proven whole only if its records match the count of dig or kdig. One whose comments tell of a failure, or that goes on after its second SOA, is refused. So is a file whose last attempt succeeded after one that broke off.

**Tests.** `a_transfer_that_broke_off_is_refused_however_often_it_was_tried`.
