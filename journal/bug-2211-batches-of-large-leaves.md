# Bug 2211: a batch of large leaves exhausted the memory

**Found by** a model that wrote none of the code, on real processes. The first signing of 55,000 delegations of 13 kB aborted each replica once or twice. With 700 providers it was up to eleven times.

**Cause.** The first signing, renewals and rollovers take batches of up to 8,192 leaves, and copy each leaf several times. Nothing counted bytes.

**Fix.** At level 10 a leaf counts once more for each kilobyte of its records. A batch always takes at least one.

**Cost.** Each leaf of a batch is read once more, on the thread that executes. That was not measured. A rescue's renewal still goes by the count.

**Test.** `a_batch_of_a_renewal_has_few_large_leaves`.
