# Bug 2085: a candidate refuses queries before it has asked for a lease

**Who found it.** The simulator, after [a change of timing](timetable.md): `a_far_site_with_an_old_disk_refuses_nothing_from_5_s_after_its_start` failed with seed 3. It costs time, and never a right answer.

**How it showed.** A site on the map returned with an old disk. Its replica found itself unfit after 3.4 s, and the candidate took the sockets. 1.65 s later that refused all queries that waited, and 50 ms after that it had its lease.
The last refused query had been sent 5.15 s after the site's start, and D7 allows 5 s.

**The cause.** A replica counts as cut off when its lease has not grown for as long as a query may wait. A candidate counted that time from its start, but has no links until its ticket is logged, and asks only once it hears its peers.
On the map that takes 1.3 to 1.7 s, against a limit of 1.6. We first suspected the new holds, but tickets were signed and logged in the same times before and after them, over 28 and 17 recoveries.

The old replica also looked only every 542 ms whether the log had moved on without it.

**The fix.** A candidate that is not yet cut off counts anew when it first hears a peer. One that hears nobody is cut off as before. The old replica now wakes as soon as the log has moved far enough.

**The cost.** If a candidate hears a peer and then gets no lease, its queries wait for up to 1.6 s longer before it refuses them at once.

**Tests.** `a_candidate_whose_links_are_coming_up_lets_queries_wait_and_one_without_links_does_not`, and the scene above, which is unchanged and passes again.
