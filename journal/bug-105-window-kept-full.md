# Bug 105: hostile leaders, or updates that expired, could keep the leaders' window full

Both were found in a review of [bug 57](bug-57-costly-blocks.md)'s fix, and shown by unit tests only. They cost time, and never a right answer.

**Large updates.** Two hostile leaders may keep more work unsealed than the honest leaders' window holds. The room that each leader has outside the window was only for registrars with under 30 ms waiting. So one update of twenty delegations,
or fifty ordinary ones, could be kept out for as long as the signers were slow, and all that registrar's later updates with them. Now a registrar with little in flight gets the first 20 ms of that room, whatever it has waiting, and one update at least.
That ends the starving, but a backlog still drains slowly under such an attack. `hostile_leaders_that_keep_the_window_full_keep_no_large_update_and_no_backlog_out` failed without it.

**Expired updates.** Since [bug 26](bug-26-valid-update-refused.md) an expired update gets no outcome, so a block of them made no version. Yet only a version gives back their room in the window, and in their leader's unsealed work.
Registrars could send updates that expire just before they are proposed, and so fill both until the next seal was due, for up to 2 s. Now an update that has expired since the last version makes a version.
`an_update_that_expires_on_its_way_into_a_block_makes_a_version` failed without it.

**Cost.** A leader's room outside the window is no larger. Execution has a new rule, so the protocol has changed.
