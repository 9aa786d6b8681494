# Bug 2175: between continents, a guard was 35 ms slower for a name that had just changed

**Fixed.** It was found by a model that wrote none of the code, and was a stated cost of [the timetable](timetable.md).

**How it showed.** On the map, at 60 updates a second, a guard took 193 to 231 ms for such a name, where it had taken 152 to 177.

**Cause.** The store lets versions wait for up to half a delay to share a flush, and a proof needs its version stored.

**Fix.** A query over TCP that waits for a seal says which height it needs, and the store gathers nothing until it has that. A stranger's wish for a far height counts only up to the fenced one.

In two rounds on a busy machine, the mean was 220 and 231 ms before the fix, and 190 and 197 ms after it. The commit before the timetable took 180 ms in the first round.

**Cost.** While proofs keep waiting, a site flushes as often as it did before the timetable. Anyone can cause that.

**Tests.** server: `a_proof_that_waits_says_which_seal_it_wants_and_no_other_query_does`. follower: `versions_wait_for_a_shared_flush_only_until_a_proof_wants_one_of_them`.
