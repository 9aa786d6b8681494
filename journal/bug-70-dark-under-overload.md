# Bug 70: with too few cores, a backlog is not worked off, and most queries are refused meanwhile

**Open. One thing that fed it is mended, and it did not show in the one run since.** It breaks B11, B12, B16 and D38 of [the list of promises](../crates/check/promise-list.md).

**How it showed.** In the scenario `many` of [the promise check](promise-check.md), seven sites and their clients had about five busy cores in all, for 300 updates a second and a recovery of each site every 20 s.
After an outage, 1,000 updates and several handovers were waiting. The cluster then saved about 40 updates a second, in blocks that took several seconds, for over 70 s with no fault left. Leases came and went, and
in many seconds half or all of the queries got SERVFAIL, also those for the DNSKEY (seeds 9410054 and 9410056). No answer was wrong, and nothing was lost. With 40 updates a second the slowest took 0.93 s (seed 9410057).

**What is known.** Commit 91a8ce8 was as slow in the scenario `split` on those cores, but gave marked answers meanwhile. The refusals came with the fix of
[bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md): a starved site holds neither a lease nor three pledges for long. The check's own link emulator was short of cores too in those runs.

A site without a lease also executed its whole backlog again for each new block, for up to half of a core's time. It now executes each block once more, and no oftener
([the review of bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md#an-attempt-to-break-it) has the test).
After that change, the slowest update of `many` took 1.65 s at full load (seed 9410088). But the machine was quieter then, and the link emulator had priority, so that does not show that it is gone.

**The cause of the refusals.** An answer needs a grant or a pledge that was asked for at most 160 ms before the query came, and that arrives within the query's wait of 300 to 500 ms. Each exchange needs a core
at both of its sites in turn. Where threads wait for a core for about as long as a query may, neither comes in time. To answer without one is bug 9 again, so only a longer wait or a reserved core could help. Neither was tried.

**Tests.** Computing takes no time in the simulator, so its scene `starved` lets the sites take turns on one core. With pauses of 120 ms no query is refused
(`sites_that_wait_for_a_core_for_less_than_a_lease_answer`). With 600 ms a fifth are, for a name that never changes (`known_bug_70_sites_that_wait_for_a_core_for_longer_than_a_query_may_answer`).
No test shows the slow backlog itself.

**At a handover.** `each_of_five_is_replaced_while_two_are_silent` fails for the same cause when it is short of cores: in two of six copies that ran together on three busy cores, where each step of a resharing took half a second.
With two sites silent every lease needs all of the other five. The warden took 0.8 to 0.9 s to pass the site on, in which the old replica and its peers had no lease, and 74 and 679 queries got SERVFAIL. None went without a reply.

**Beside two liars the log can stand still.** The scenario `stale-and-forged` saved nothing after its first 25 s on two cores that other work shared. Run again there, it saved nothing for about a minute, and then went on by itself.
Without the liars the median update took 9 s on those cores, and the slowest 20 s. In a third run all processes were held to one core for a minute, of which the clients and guards took over half. No version was stored after the first few seconds.
With four cores, which were shared too, the next update was saved after 17 s, and all 38 checks of safety held, among them that each update gets an outcome. So the stall ends with the lack of cores.
Why liars deepen it was not measured: ordering had lengthened its timeouts several times, and hostile leaders can use those up. No deterministic test shows this stall.

**Other tests that it fails.** With some twenty tests at once on eight cores, beside compilers, three more tests failed for lack of cores. None has failed with cores to spare.

- `the_apex_is_valid_from_the_first_seal_...` got SERVFAIL for the SOA. Each version of an urgent renewal changes that, so a query for it waits until a whole batch is signed, and just after a start it may wait only 300 ms.
  The longest waits were 200 to 385 ms on the busy cores, and at most 71 ms with priority on them.
- `a_flood_in_every_lane_...` waited in vain for the flooders to be suspected. They got through 6 rounds a second, which is no flood, and did not reach round 2,000, whose messages are too long. With priority the test takes 6 s.
- `survivors_answer_every_query_...` got SERVFAIL twice in its two minutes of outage. Once the replica that answered logged that it knew of no outage any more, as it does when its pledges lapse. The other log shows no cause.

## A slow start after a standstill

Seven sites ran on four cores at 25 ms and 300 updates a second, and three were paused for a minute. The four others were asked 300 queries a second, two thirds of them denials. Each row is one run, on a machine that was busy with builds.

| | Refused after the pause | For | Slowest reply |
|---|--:|--:|--:|
| Before | 774, and nearly all for 2 s | 7 s | 706 ms |
| With the slow start | 105 | 3 s | 422 ms |
| And a wait of 500 ms after an outage, in place of 300 | 40 | 2 s | 518 ms |
| And 450 ms, which was kept | 55 | 2 s | 466 ms |

**The cause was not only the cores.** After a minute without a seal, no site trusts its roster, so none has a lease until the next seal. That seal came behind full blocks of the backlog, which each site also executed a second time for its pledges.
A leader that has seen the log stand still now keeps only as much in flight as has just been signed, beginning with a quarter of a core's work (`mempool/slow_start.rs`). No leader is blamed for leaving updates out meanwhile.
The backlog took about 11 s with it and 10 s without. A restarted leader does not know of the standstill, but it takes no update before its first published version.

The wait of 300 ms was meant to leave room for a late thread. It mostly turned answers into refusals.
A replica with over 1,000 unsealed updates that still hears a quorum now also waits for its peers' words before it executes them again. That was not measured by itself.

**The aim of no refusal is missed.** What is left falls in the 2 s in which the returning sites take half of the cores, probably to read the updates that have piled up in their sockets.
About 30 denials in each run had no SOA, which is [a limit](bug-176-denials-without-soa.md).
