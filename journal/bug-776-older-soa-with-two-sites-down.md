# Bug 776: marked denials had an older SOA where none is allowed

Found by a model that read the records of earlier checks. Run 7100 had 20 such denials with at most two sites down, on one core. Run 5092 had five, from 5.1 s after five paused sites woke. Neither run's logs were at hand, so both scenes were played again on real processes.

| Scene | Before the fix of bug 666 | After it |
|---|---|---|
| Two sites are down, and a third needs 1.2 s for each reply, for 30 s | 1,512 to 2,038 older SOAs, in three of four runs | None in four runs |
| Two are down, and a third runs for 20 ms in every 1.2 s | None in one run | None in one run |
| Five are paused for 27 s, with no delay between sites | None after they woke, in one run | None in one run |

**Cause.** An older SOA is shown while three sites are absent, and [a slow site counted as absent](bug-666-slow-sites-count-as-absent.md). That fits run 7100, whose replies took seconds, but is not proven for it. A site that needs over 2 s for a reply, or whose warden restarts it, is absent by the rule.

**Fix.** That of bug 666. The cost (D55): in the first scene denials now have no SOA, which BIND and PowerDNS Recursor reject.

**Run 5092.** Its links [were still silent](slow-links-after-a-pause.md), and a site is absent until it has answered. The two known causes of that silence have been removed, though neither is proven for this run.
It was repeated with its seed and options, on three overloaded cores. Five sites were again paused for 27 s, and the outage ended 1.6 s after they woke. None of 194,613 serials broke the rule. Promises of time did fail.

**Test.** `no_denial_has_an_older_soa_beside_two_sites_that_are_down_and_one_that_is_slow`. `older_soas_end_within_a_second_of_a_long_pause` plays the pause in the simulator, and needed no fix.

**A review.** The scene that could be repeated is fixed, and has its test. But neither of the two runs that showed the bug was traced to a cause, and one clean repeat of a rare failure proves little. So the README lists both among the undiagnosed failures.
