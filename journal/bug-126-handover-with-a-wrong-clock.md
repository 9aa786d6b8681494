# Bug 126: a site whose clock differs from the others' refuses queries at its handover

**Fixed.** It cost time, and never a right answer. Resolvers asked another site.

**How it showed.** Three times in [the promise check](promise-check.md), five sites' clocks were 20 hours behind, and one of the other two handed over. It refused all queries for 0.3 and 0.5 s in the two runs of `clocks` (9440019, 9440054),
and for 0.8 s in `septet-check --disasters` (9440110). It broke D37 and D44 of [the list of promises](../crates/check/promise-list.md). All three were on busy cores.

**Cause.** A replica uses its lease only while it knows its roster to be recent. With a wrong clock it learns that from a seal over a nonce of its own.
But it sent that nonce only after its predecessor had ended and a block had confirmed its start, and then had to wait for the next seal. It took the queries all that time.

**Fix.** A candidate sends the nonce as soon as it follows the blocks. The seals of its own resharing then cover it. The proof never depended on the predecessor.

**Test.** `a_site_whose_clock_differs_refuses_no_query_at_its_handover`, in the simulator, failed without the fix.

**Attempts to break it,** by a reviewer who did not write it. The scenario `clocks` was not run again, but the promise check's `handover-clocks` (seed 9440603) aims at this case on real processes.
It has eight such handovers, four of them to restarted candidates. No answer was wrong, and no successor refused a query. **The run did not pass:** one predecessor refused 7 queries 1.3 s before its handover, 61 answers were late, and 4 queries were lost.
Its three cores were overloaded, and the recorder itself was held up 137 times. That this was the cause has not been shown.
