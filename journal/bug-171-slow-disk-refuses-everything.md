# Bug 171: a site whose disk is slower than the others' refuses every query

**Fixed.** No answer was wrong, and the other sites served. It broke D7 of [the list of promises](../crates/check/promise-list.md), where a slow disk is no fault.

**How it showed.** At the end of `power-cuts.py` in [the promise check](promise-check.md), at 8d60625 with seed 9440237, site 3 did not show 2,326 saved updates in ten tries over 10 s.
Sites 1 and 2 had shown them all, and the script ended before it asked the rest. The log of site 3 shows that it began epochs up to 0.8 s after the others, and had no lease for most of that time. The script gives sites slow disks at random, and does not record which.

A copy of the script then gave site 3 a slow disk on purpose, and asked each site for one settled name for 32 s. All sites were on one machine, with no delay between them. Each figure is one run, and no other site refused a query.

| Site 3's flushes, on average | Other conditions | Updates a second | Refused by site 3 |
|---|---|--:|--:|
| 15 ms for all files | | 40 | 1,511 of 1,511 |
| 15 ms for all files | | 10 | 1,087 of 1,093 |
| 20 ms for the journal of votes | Two others take 400 ms for `steps/`, and each site recovers every 6 s | 40 | 939 of 962 |
| 40 ms for `blocks/` | Once alone, and once with those conditions | 40 | None |
| 400 ms for `steps/` | The same | 40 | None |

**Cause.** The replica learnt of finalizations only from its ordering engine. That flushes its journal for each certificate before it reports it or takes the next.
Five sites with fast disks need not wait for a sixth, so they made certificates faster than it flushed them, and it trailed by up to 1,024.
A grant counts only once its holder has fenced what the grantor has. So the site had no lease, and had to refuse ([bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)).

**Fix.** Each finalization from a peer is verified and handed to execution before the engine gets it (`Shortcut` in `consensus/observer.rs`). A candidate has always followed the blocks in that way.
Votes still wait for their flush, and sealed versions for the store. An acknowledgment rests on the five sites that flushed the block before they voted, and never on the site that gives it.
The engine's backlog had a second effect, which is [bug 245](bug-245-backlog-of-a-slow-disk.md).

**Cost.** Such a site hears of a finalization one delay later than the others, who count the votes. While it holds a lease, that can add a delay to each update. Its queries for the SOA wait for its own store, as before.
A finalization that arrives before the engine has one is verified twice.

**Test.** `a_site_with_a_slow_disk_refuses_no_query`, in the simulator, with 25 ms between the sites and flushes of 100 to 200 ms. It failed without the fix.

**The case, run again** on real processes, on three cores. With 15 ms for all files, site 3 refused 1,407 of 1,409 queries before the fix, and none of 1,497 with it. In the table's third case it refused none of 1,408.
That rescues and restarts need no finalization on the acknowledging site's disk was checked by reading, and by the simulator's check of each acknowledgment.

**Attempts to break it,** by a reviewer who did not write it. None lost an update, but one found the older [bug 246](bug-246-five-sites-with-slow-disks.md).

- Run: `power-cuts.py` (seed 9440600). All 3,032 saved updates and the key survived 36 cuts, among 117 handovers.
- Run, in the simulator: up to three sites with flushes of 10 to 400 ms, a recovery, and a power cut at all sites within 0.33 s of its handover, or after 20 s without one, three times in each seed. Sixteen seeds had two hostile sites, and in eight two sites stayed away.
- Read: whether anything needs a finalization on the disk of a site that has executed it. A rejoin goes by votes to nullify, a pledge by the blocks that were voted for, and a rescue by notarizations too, also across the end of an epoch.
