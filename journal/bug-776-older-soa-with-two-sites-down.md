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

## Traced

It showed again in a recorded run of ten sites on four cores, in 553 denials. A model that wrote none of the above then followed every path to such an SOA, and had each site log which sites it takes for gone.

| Path | Needs |
|---|---|
| A replica or candidate, in `DenialRule::decide` | More than f sites that are absent or have withdrawn |
| A site that has withdrawn, in a rescue | More than f sites that are silent or have withdrawn, with no wait of 2 s |
| `WithOlderSoa` while the serial is sure | Nothing, but that SOA is the current one |

The first path could count one hostile site twice. That is [bug 1776](bug-1776-absent-and-pledging.md), which is worse, and is fixed. It is not the cause here, since those runs had no site that pledged for good.

Three runs had ten sites on four cores, a `quick` build, and a recovery every 20 or 40 s. In the last two, 24 busy loops shared those cores for 30 or 40 s.

| Injected faults | Denials with an older SOA | Beside at most three injected faults | Whose site had logged more than three as gone |
|---|--:|--:|--:|
| Those of the run that showed it | 520 | 0 | 520 |
| None | 0 | | |
| Three sites at a time, for half a minute | 208 | **208** | **208** |

In the last run, sites 1, 4 and 10 were struck, and the starved cluster finished no recovery. The wardens of sites 2, 3, 5 and 6 then [restarted their overdue replicas](bug-781-restart-of-a-needed-replica.md), at 66.0, 69.5, 76.8 and 78.7 s.
About 3 s after each restart, its peers logged just that site as the fourth that was gone, and gave older SOAs. That accounts for 206. The other two came at 144 s, when four wardens had restarted their replicas within 6 s. Where it was timed, a replica took 2.4 to 3.6 s to load.
No two sites showed the same older serial, and no other promise of safety was broken.

**So the sites kept their rule, and the recorder's list of faults was short.** A replica that takes over 2 s to restart is absent, whoever has restarted it. What that costs is [limit 176](../docs/limits.md#at-most-two-sites-are-faulty).
The three earlier runs have no such log, so for them this is an inference. That ten starved sites do not heal is a fault of its own, which [bug 775](bug-775-failures-of-the-last-check.md) lists. None of these three runs healed.

**A wrong guess.** Starvation alone was expected to do it. With no injected fault, sites took up to four others for gone, but only twice more than three, and no denial fell into those moments.
