# Bug 57, in part: a hostile leader, or an urgent renewal, takes updates beyond 2 s

**This is open. No fix was tried, for lack of time and of a quiet machine on which to measure one.** It costs time, and never a right answer.

**How it shows.** Voters accept a block that costs 160 ms of a core for each registrar's key that its leader holds, and 1 s in all. Versions
are signed in order, so updates wait behind two such blocks, and the bound on their time has no room for that. With under half a core for each
replica, two leaders with one key [took others' updates to 2.4 s](fairness.md#measured-with-these-rules). After a stop that outlasts the
signatures, updates wait in the same way behind six batches of 2,048 leaves, and [took up to 3.1 s](long-stops.md).

**Cause.** Both limits are fixed amounts of work, and neither follows what the signers can do.

**What a fix needs.** A lower limit for one block is not enough. Between near sites a lap of leaders is shorter than the work of two such blocks,
so the backlog would still grow, up to 256 blocks. Each leader needs a rate of work, as each registrar has, which voters can judge from the log
alone. That rate also caps the honest leaders, so it must be chosen by measurement. For the renewal, smaller batches while updates are coming
would do, and would lengthen the time for which names with expired signatures get SERVFAIL.

**Tests.** `known_bug_57_voters_accept_more_work_from_hostile_leaders_than_two_seconds_leave` and
`known_bug_57_updates_wait_behind_the_batches_of_an_urgent_renewal` are expected to fail. Computing takes no time in the simulator, so they
price what the real voter accepts, and what the real ledger renews, by the project's own measured costs.
