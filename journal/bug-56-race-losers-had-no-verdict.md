# Bug 56: the losers of a race for a name had no verdict, and updates were late

**How it showed.** Sixty registrars raced for a few names at 2,000 attempts a second, while one replica after another was paused. They sent
again after SERVFAIL, as the documents tell them to. Updates took up to 3.7 s, ordinary ones among them, and some queries went unanswered.

**The cause.** Two shortcuts answered SERVFAIL to an update whose prerequisites failed in the served zone, so that it need not be ordered. One
applied during a race, and also held attempts back behind each other. The other applied while the signers were behind. SERVFAIL is not final, so
each loser came back to all seven sites, and its returns kept the race going. The second shortcut also let a registrar's later update pass an earlier one.

**The fix.** Both are gone, and with them error 49155 and the client's giving up on it. Only the log refuses an update for what it asks.

**The tests.** `every_loser_of_a_race_is_refused_for_good_even_while_the_signers_are_behind` is for the mempool.
`in_a_race_beside_paused_sites_each_attempt_and_each_update_has_its_outcome_in_two_seconds` plays the race in the simulator, which has the new options
`--attempts` and `--pause` for it. `no_number_of_sites_that_say_servfail_makes_the_client_give_up` is for the client.
All three failed with the shortcuts put back. In the simulator the slowest attempt then had no verdict after 10 s.

**The race on real processes**, with clients that never give up, on eight cores of a machine that was full with other work. Each is one run.

| | Attempts | Slowest attempt | Slowest other update | Slowest query |
|---|--:|--:|--:|--:|
| Before | 17,195 | 16,344 took over 2 s or had no outcome | 2.7 s | 2.4 s |
| After | 50,949 | 0.35 s | 0.34 s | 0.31 s |

Fewer attempts were sent before the fix, because the clients stop at 8,000 that are undecided.

**The cost.** Each attempt is again ordered, executed and remembered, and counts against its registrar's quota of outcomes. A race that is larger than
the machines is an overload like any other. The benchmark's report has lost the field `hopeless`.

**A second cause: the rests.** Beyond 256 refused connections, each rested for 64 times its wait for a turn ([the rush](rush.md)), even while the threads had nothing to do. With 400 connections and ten attempts each, which were 0.2 s of work,
the last attempt was read after 1.2 s. Sixteen seats that ended a rest cured that, but a hostile registrar with many busy connections could keep them all.

Rests and seats are now gone. The rush has a fair queue of its own among the sources, which gets every third turn and all that others leave. So no thread idles, one source gets one share of the rush, and the others wait behind one racer for every two turns of their own.
`racers_get_their_turns_beside_connections_whose_turns_come_seldom` failed with the seats, where the hostile source had 31,000 turns during 4,000 attempts. `no_attempt_in_a_race_of_400_waits_while_the_thread_has_nothing_to_do`
failed with the bare rests. With no queue for the rush, `a_connection_outside_the_rush_waits_behind_few_of_it` failed only 10 times in 15, so a reviewer added `a_connection_with_real_work_waits_behind_few_of_the_rush`, which failed every time.
The race of 400 on real processes was not run again with this queue. A racer is no longer sure to be read once a second when the cores are too few for the race.

**An attempt to break the first fix** by reading, as a hostile registrar and as a hostile site, found no way to SERVFAIL for what an update asks. It did find that hostile leaders could keep the leaders' window full, and so keep racers and all others out:
see [bug 57](bug-57-costly-blocks.md). One racer's own attempts on one name now [take a round each](bug-102-one-name-one-round.md).

The tests that were removed pinned the shortcuts. Their successors ask for more: a final verdict for every loser, and a client that never gives up.
