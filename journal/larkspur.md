# The Larkspur run

    septet-lab larkspur

Four runs, of successive commits, on a 32-core virtual machine (Xeon, one disk) that held all seven sites and 417 client
processes. The independent check's recorder ran beside each. In the last minutes of the second, so did a small build at idle priority.
The replica that is killed is a hostile one, so that there are never more than two faults. The plots are of the last run.

| | `97828c6` | `0e4d0d8` | `cb05c7b` | `f29949c` | Target |
|---|---|---|---|---|---|
| Time to save, p99 | 51 ms | 61 ms | 73 ms | 74 ms | under 100 ms |
| Time to save, maximum | 452 ms | 721 ms | 477 ms | 415 ms | at most 2 s |
| The worst registrar's p99 | 334 ms | 355 ms | 369 ms | 259 ms |  |
| Time to save, median | 29 ms | 29 ms | 29 ms | 28 ms |  |
| Updates saved | 360000 of 360000 | 360000 of 360000 | 360000 of 360000 | 360000 of 360000 | all |
| Wrong answers | 0 | 0 | 0 | 0 | none |
| Stale answers, unmarked | 0 | 0 | 0 | 0 | none |
| Marked answers | 0 | 0 | 0 | 0 |  |
| Answers checked | 720000002 for code and name, 2307048 of them in full | 720000002 for code and name, 2306914 of them in full | 720000002 for code and name, 2307110 of them in full | 720000002 for code and name, 2307247 of them in full |  |
| Queries lost at honest replicas | 0% | 0% | 0% | 0% | under 0.1% |
| Query time, p99 | 1.35 ms | 1.39 ms | 1.38 ms | 1.33 ms | under 2 ms |
| Query time, median | 0.38 ms | 0.38 ms | 0.38 ms | 0.37 ms |  |
| Queries that may wait at a fence, p99 | 7.57 ms | 7.90 ms | 7.60 ms | 7.31 ms |  |
| The load's own lag, p99 (part of the above) | 0.89 ms | 0.93 ms | 0.93 ms | 0.86 ms |  |
| Answers per CPU-second, all work counted | 87907 | 88966 | 88138 | 91489 |  |
| An honest replica's peak memory | 2.03 GB | 2.04 GB | 2.04 GB | 2.03 GB | at most 2.1 GB |
| Its most in the second and last quarter | 1.98 GB, 2.03 GB | 1.98 GB, 2.04 GB | 1.98 GB, 2.04 GB | 1.97 GB, 2.03 GB | flat within 10% |
| Replacements finished, by site | 2, 2, 2, 2, 2, 3, 2 | 2, 2, 2, 2, 2, 3, 2 | 2, 2, 2, 2, 2, 3, 2 | 2, 2, 2, 2, 2, 3, 2 |  |
| The kill | hostile site 6 at 600 s; answered unmarked again after 7.3s | hostile site 6 at 600 s; answered unmarked again after 6.9s | hostile site 6 at 677 s; answered unmarked again after 8.3s | hostile site 6 at 677 s; answered unmarked again after 8.5s |  |
| Sites caught lying | [6] | [6] | [6] | [6] |  |
| From nothing to a signed zone | 137 s | 144 s | 138 s | 135 s |  |

![Time to save an update](../docs/larkspur/update-time.svg)
![Time to answer](../docs/larkspur/query-time.svg)
![Memory](../docs/larkspur/memory.svg)

The p99 rose over the first three and stayed there, while the median and the maximum did not. In the last it is set by the start: of the
recorder's 8,901 saved updates 126 took over 60 ms, half of them in the first 30 s. Without those 30 s its p99 is 49 ms, and with them 76.
That is when seven sites write their first images to one disk, which we take for the cause. The earlier records were not kept.

Between the spikes the p99 is about 45 ms. We take those of 300 ms and more for turns that a hostile leader burns when its term
has ended, as they were in a shorter run with logs. These runs kept none.

## The first run, and what it missed

At `3cb9fa5` the p99 was 94 ms, the worst registrar's 1.2 s, and 143,993 answers were marked.

**The slowest update took 2.4 s, which broke P5.** It was in the first seconds. On 100,000 delegations the same start took 0.3 s, so
the attack and the clients' first connections were not the cause. On 4 million the disk showed why: each site had just written its
first image, and deleted the imported zone and the journal of the first signing. The one disk discarded 14 GB in three seconds and
wrote almost nothing else. We had paced the writing of an image and not thought of deleting one. See [freeing.md](freeing.md).

**Memory** peaked at 2.38 GB, 45% of Knot's where 40% was the aim. See [memory.md](memory.md).

## The pace

A block costs each replica about the same CPU whatever it holds: some 70 messages each way, and their wake-ups. So the least
time between blocks is 25 ms, and waiting for one is more than half of the median. [update-tail.md](update-tail.md) compares it with 15 and 10.

## Where the tail of a four-minute run comes from

Three runs of `--seconds 240` had a p99 of 97, 110 and 161 ms, where 75 to 82 were on record. So `9c93cd50` and `dc4adf3e` ran once each on one machine
(32 cores of an EPYC without IFMA, seed 77), with every thread's CPU time read each second. The host held the first run's cores back for 132 s in all, and the second's for 8.

| | `9c93cd50` | `dc4adf3e` |
|---|--:|--:|
| Updates' median, ms | 28 | 19 |
| Their p99; after the first 30 s | 97; 87 | 125; 62 |
| Queries' p99, ms; lost, % | 59; 0.008 | 37; 0.021 |
| Idle cores | 7.0 | 9.2 |
| From nothing to a signed zone, s | 191 | 120 |

The guess had been that writing segments in the background was to blame. It was not: it took 0.1 cores, and less in the bad seconds. Those were:

| Seconds | What happened |
|---|---|
| 0 to 7 | The load and the attack began |
| 27 to 31 | **Six sites recovered at once** |
| 61, 62, 182, 183 | The hostile leaders' terms ended, judging by the times, and they were benched again |
| 119 to 121 | A replica was killed, and loaded the zone beside another's recovery |

A warden takes its first turn one period after its start at the latest, so that no replica can put it off by hiding the first seal. After a first signing of
90 s, only site 1 had its slot before that moment. Now each site whose slot would come too late takes the same share of the time that is left.

## The first eleven seconds

That was not enough. Two runs at `209cf19c`, on a like machine, had a p99 of 164 and 186 ms, and lost 0.67 and 0.13% of the queries. After the first 30 s their p99 was 85 and 68 ms.
`experiments/figures/larkspur` showed what the machine did in each second.

| | The first 11 s | The mean of the run |
|---|--:|--:|
| Updates' median, ms | 100 to 180 | 20 |
| Written, MB a second | 280 to 530 | 110 to 120 |
| Cores that waited for the disk | 2.5 to 4.5 | 0.4 |
| Cores that wrote segments | up to 2.2 | 0.2 |

So the guess about segments had been right after all, for the start. After the first signing the journal is over its limit, so all seven sites wrote their first segments with no rests, to one disk, and votes waited behind them.
Also, the signing takes about 100 s of this run's period of 120 s. The first turns were thus squeezed into the 20 s that were left, and five or more candidates loaded the zone at once.

Segments are now written during the first signing. Three runs of `f33bbf6e` had a p99 of 92, 71 and 69 ms, and lost 0.3% of the queries, none and none. The host held the cores back for 159, 4 and 3 s in all,
and for 66 and 21 s in the two runs before, which flatters the gain. But the wait for the disk at the start has gone in all three, and a replica's peak memory fell from about 3,000 MiB to 1,850.

The slowest seconds are now the first two, those in which the hostile leaders' terms end (61 and 182), and that of the kill. In the first run the signing was slower, and the first recoveries still overlapped.
