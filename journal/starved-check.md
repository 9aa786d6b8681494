# Why the check at 76113f9a collapsed, and what its repetition found

This was done by a model that wrote none of the product's code. In [that check](new-scenes.md#the-last-check-at-76113f9a-with-the-fix-of-bug-461), six runs of thirteen failed,
and 745 updates got no outcome. The check of the released code is in [last-check](last-check.md).

## The collapse

**The evidence points to a lack of cores, and to no spin or storm of processes.** One cluster under the ordinary load uses about 4.5 cores, and three had shared ten.
The same seeds were run again, each alone on ten cores. The first three had the same binaries, and the others those of f608172a.

| Seed | Run | Saved | Without an outcome | Slowest update | Result |
|--:|---|--:|--:|--:|---|
| 7100 | All ordinary faults | 5,709 | 0 | 0.56 s | **Failed**, by [a mistake of the judge](#changes-to-the-checks) |
| 7103 | All disasters | 6,747 | 0 | 0.08 s | Passed |
| 7106 | `rescue` with mirrors | 464 | 0 | | Passed |
| 7101 | All faults beside two hostile sites | 5,990 | 0 | 0.36 s | Passed |
| 7104 | Mirrors and ticks | 3,297 | 0 | 0.60 s | Passed |
| 7120 | Six faults | 2,455 | 0 | 0.38 s | Passed |

Then a running cluster and its recorder were moved to fewer cores for about 100 s, and back.

| Seed | Cores | Recorder's longest delay | Slowest update | Without an outcome |
|--:|--:|--:|--:|--:|
| 7200 | 2 | 2.2 s | 5.3 s | 0 |
| 7100 | 1 | 24 s | 82 s | 0 |

- On two cores the profile was flat: no function of any thread had 2%.
- On one core the sites' processes grew from 16 to 32, as recoveries were held up at site after site. That adds work when it is least wanted, but levelled off. Within 20 s of the cores' return there were 12.
- The recorder starts questions at a fixed rate, however many are open. So its "standstill" of 126 s was probably the length of its own queue.
- In both runs some marked denials had an older SOA while the schedule had at most two sites down (54 and 20), which the judge fails. In 7200 a third site was in fact absent, since its restart took 9 s while other work kept the disk busy. Those of 7100 were not traced.

Not explained: a third of ten cores did more harm then than one core did now. The test suite was using the same disk then, but no record shows how busy that was.

## Found

| What | How |
|---|---|
| 500, a wrong answer: deleting the NS records of a locked name left an empty name in the NSEC3 chain. It is fixed | The `mandate` fuzzer, within four minutes. Its fixer met it at the same time |
| 531: a site that was restored from an old disk reported its site key as stolen. It is fixed | `many`, seed 7210, in the text of a status that no judge reads |
| The simulator had been loosened for the registry model's twelve names | Review |

## Changes to the checks

| Change | Why |
|---|---|
| The simulator holds the model's names against the model in every served version, and allows none in other plots. | They had been exempt from the count of stray names in all runs, and were compared only at one site after each step. |
| A killed site is watched for a new replica, as a paused one was. If a new candidate is seen there, its own replica counts among the absent. | In 7100 three sites were killed. One's warden restarted its candidate, which gave 284 marked denials an older SOA, as it may in an outage. After 25 s the warden restarted the replica too, which ended the outage before the schedule did. With those two facts from the warden's log, the record passes. |
| The scene `orders` proposes its rival orders with `--unchecked`, and also expects the refusal of one that has been overtaken. | It failed (7217), because an order is now refused if what it replaces has changed. |

The last two were reviewed by a model that had not made them. The first only adds a check.

## Reviews

| Of | Result |
|---|---|
| Commit f608172a | No fault found by reading. Its change of execution applies only at level 7 |
| The warden's totals | None. Over three refresh periods and a kill, 2,499 answers were counted as 2,499, and no counter fell in 962 scrapes |
| TSIG | None that matters. Updates and AXFR through a guard verified in dnspython with all five algorithms. None of 508 damaged or mistimed updates took effect. By reading, a reply that is truncated to make room for its TSIG loses the upper bits of an extended code, which takes names of about 400 bytes together |

## Other runs

Each was alone on ten cores. From 7211 on, simulator seeds ran beneath at idle priority. Refusals within 2 s of a change in an outage ([bug 120](bug-120-refusals-when-an-outage-begins.md)) fail a run of the second check, and are marked with a star.

| Commit | Passed | Failed |
|---|---|---|
| f608172a | The scenes `second-founding`, `orders`, `restore` of three and five, `reboot` twice, `rescue-in-place` and `cancelled-rollover`. Hostile signers with algorithm 13. 6,000 updates a second on the map, and 1,000 with segments. 46 power cuts. `replace`, `rollback`, `thief`, `robbery`, `clocks`, and `orders` once it was mended | 10,000 a second on the map (7209): a quarter were late, by up to 1.6 s, with the cores full. `stampede` (7206): 3 of 216,956 attempts and 76 answers were late, 15 queries refused and 4 lost. `split`\* (7215): 5 updates and 591 answers were late as outages ended. `stock`\*: Unbound gave no answer once. `forgers`\*: 2 later refusals. `many`\*: its judge took two sites that were cut off from five for five that were gone. `power`\*, `liars`\*, `rescue`\* |
| 6c9e1475 | All ordinary faults. 1,000 a second with segments. 23 power cuts with segments. `full-disk`, `registrars`, `stranger`, `race`, `world` | `flooders`\* and `one-way`\*: 2 and 82 later refusals in outages. `many`\*. `large`: 4 refusals |
| f33bbf6e | Five kills of all four replicas during the first signing of 400,000 names. `restore`, `upgrade` | `five-old`, where the log stops. `large` (7253): 48 refusals, most at a site that had returned 5 s earlier |
