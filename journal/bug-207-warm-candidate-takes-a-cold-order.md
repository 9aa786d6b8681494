# Bug 207: a warm candidate took an operator's order for a cold recovery

**How it showed.** In an attack on [the fix of bug 94](bug-94-cold-candidate-erases-a-history.md), on real processes. At a forked site a candidate dies while it loads, and an operator then orders `site recover --cold --erase-fork`.
Nothing happened in the three minutes that the test waits. By reading, a candidate that had read a thief's files could also have taken over in answer to that order.

**Cause.** The warden's state machine asks for a cold candidate after such a death, and the driver starts it warm because of the fork. The machine still took it for cold, and so let it serve the order.

**Fix.** The driver ends that process when the order comes, and the next candidate is cold.

**Test.** lab: `a_candidate_that_was_kept_warm_gives_way_to_an_operators_cold_one`, which was seen to fail without the fix.

**Cost.** None that we know of.
