# Bug 126: a site whose clock differs from the others' refuses queries at its handover

**Open.** It costs time, and never a right answer. Resolvers ask another site.

**How it showed.** Three times in [the promise check](promise-check.md), five sites' clocks were 20 hours behind, and one of the other two handed over. It refused all queries for 0.3 and 0.5 s in the two runs of `clocks` (9440019, 9440054),
and for 0.8 s in `septet-check --disasters` (9440110). It breaks D37 and D44 of [the list of promises](../docs/promise-list.md). All three were on busy cores.

**Cause.** It was not established. Such a site casts no vote, so it follows the log by fetching. In the first run the successor was in force 0.4 s before it could vouch for its answers.

**Test.** `clocks` showed it both times, in its second 81. So does `known_bug_126_a_site_whose_clock_differs_refuses_no_query_at_its_handover`, in the simulator, so busy cores are not the cause.
The site refused in all of nine seeds, 25 or 100 ms apart, and in neither of two with right clocks. In the one whose log was read, the successor let queries wait again only 0.4 s after the handover.
