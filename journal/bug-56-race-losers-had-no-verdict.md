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
