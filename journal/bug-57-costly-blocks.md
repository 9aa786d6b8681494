# Bug 57, in part: a hostile leader, or an urgent renewal, took updates beyond 2 s

It costs time, and never a right answer. The leaders' part and the renewal's are fixed. What colluding registrars can add to the first is open.

**How it showed.** Voters accepted a block that cost 1 s of a core in each of a hostile leader's turns. Between near sites a lap of leaders is shorter than that, so the backlog could grow to 256 blocks, and versions are signed in order.
With under half a core for each replica, two leaders with one key [took others' updates to 2.4 s](fairness.md#measured-with-these-rules). After a stop that outlasts the signatures, updates waited behind six batches of 2,048 leaves, and [took up to 3.1 s](long-stops.md).

**Cause.** Each limit was a fixed amount of work for each block, and none followed what the signers get done.

**The fix for leaders.** All blocks of one leader that are not yet sealed may cost 500 ms together, batches of renewal included. An honest leader keeps to that, and a voter waits for its own seals until it holds. So two hostile leaders have at most
1 s of one core ahead of any update, however slow the machines are. That is more than the honest leaders' window, which they could so have kept full for good. Each leader therefore has 100 ms outside the window, for registrars with little waiting. That left the others out: see [bug 105](bug-105-window-kept-full.md).

**The fix for renewal.** Two urgent batches are under way at once, and not six. Fewer batches alone had [not helped](long-stops.md), and reading shows a reason: every other block renewed 256 leaves too, which is 30 ms of a core for blocks that come every 8 to 25 ms.
Such a block now renews one leaf for each millisecond since the last version. That also covers the catching up after a short stop.

**Tests.** Computing takes no time in the simulator, so these price what the real voter accepts, and what the real ledger renews, by the project's own measured costs. Nothing was measured on starved cores.

- `voters_accept_no_more_work_from_hostile_leaders_than_two_seconds_leave` and `updates_do_not_wait_long_behind_the_batches_of_an_urgent_renewal` fail at `53f28cc`.
- `a_leader_has_one_blocks_work_unsealed_however_many_turns_it_has`, `hostile_leaders_that_keep_the_window_full_keep_no_small_update_out` and `the_steps_of_a_renewal_that_is_behind_take_little_of_the_time_between_quick_blocks` each failed with its part of the fix switched off, and again for a reviewer.
- The first of those three calls the voter's rule itself. In `running_voters_accept_no_more_unsealed_work_from_one_leader_than_a_block_may_cost` a whole simulated cluster applies it, beside stalled signers. Without the rule its voters accepted 1.6 s of work.

**What is left.** Shares are for each registrar. Seven that collude can fill the honest leaders' window as well, which holds 1.7 s of work until the signers first fall behind, and two hostile leaders can add theirs. With one core for each replica that burst is over 2 s.
A smaller first window alone cannot cure that: the tight one holds 0.7 s, and the honest leaders have up to 0.5 s outside it. Blocks would have to shrink again too, which slows every honest bulk transfer, and was not tried. `known_bug_57_colluding_registrars_add_a_full_window_to_the_work_of_hostile_leaders` shows it.

**Cost.** A block holds half as much, about 1,100 ordinary updates. That caps a cluster at about 3,000 a second between continents. On many cores an urgent renewal takes longer, by our estimate up to three times, and its names get SERVFAIL meanwhile.
A renewal that is behind and not urgent catches up at 1,000 leaves a second. Voters and execution have new rules, so the protocol has changed.
