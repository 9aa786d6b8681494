# The Larkspur run

    septet-lab larkspur

One run, of commit `3cb9fa5`, on a 32-core virtual machine (Xeon, one disk) that held all seven sites and 417 client
processes. The independent check's recorder ran beside it, and for four minutes a build at idle priority.

| | Measured | Target |
|---|---|---|
| Time to save, p99 | 94 ms | under 100 ms: met |
| Time to save, maximum | 2418 ms | at most 2 s: MISSED |
| The worst registrar's p99 | 1218 ms (r399, 160 updates) |  |
| Time to save, median | 30 ms |  |
| Updates saved | 360000 of 360000 | all: met |
| Wrong answers | 0 | none: met |
| Stale answers, unmarked | 0 | none: met |
| Marked answers | 143993 |  |
| Answers checked | 720000002 for code and name, 2306977 of them in full |  |
| Queries lost at honest replicas | 0% | under 0.1%: met |
| Query time, p99 | 1.68 ms | under 2 ms: met |
| Query time, median | 0.47 ms |  |
| Queries that may wait at a fence, p99 | 7.41 ms (15037326 queries) |  |
| The load's own lag, p99 (part of the above) | 0.84 ms |  |
| Answers per CPU-second, all work counted | 91866 |  |
| An honest replica's peak memory | 2.38 GB | at most 2.1 GB: MISSED |
| Its most in the second and last quarter | 2.37 GB, 2.38 GB | flat within 10%: met |
| Replacements finished, by site | 2, 2, 2, 2, 2, 3, 3 |  |
| The kill | hostile site 6 at 675 s; answered unmarked again after 4.2s |  |
| Sites caught lying | [6] |  |
| From nothing to a signed zone | 148 s |  |

![Time to save an update](../docs/larkspur/update-time.svg)
![Time to answer](../docs/larkspur/query-time.svg)
![Memory](../docs/larkspur/memory.svg)

The mean of each stage, in ms: waiting 16.4, ordering 7.2, signing 1.8, assembling 0.7, sealing 1.5, storing 1.5,
releasing 0.9, and 0.2 for the rest. The replicas used 6.5 cores for the five honest sites, and the load 5.4.

## What was missed

**The slowest update took 2.4 s, which breaks P5.** It was in the first seconds, where the plots also show the marked
answers. After them no update took over 0.6 s.

The run kept no logs, so we repeated its start at `a66d8a3`, with `septet-lab bench` and the same load and attackers. On
100,000 delegations the slowest update took 0.30 and 0.31 s, so the attack and the clients' first connections are not the
cause. On 4 million it took 1.7 s, with 9,273 marked answers, and the disk showed why. Each site had just written its first
image, and deleted the imported zone and the journal of the first signing. The one disk discarded 14 GB in the load's first
three seconds and wrote almost nothing else, and the mean time to store a version was 59 ms in place of 1.5. We had paced
the writing of an image and not thought of deleting one. Such files are now shrunk a piece at a time
([freeing.md](freeing.md)). It was also the tail of the short runs in [update-speed.md](update-speed.md).

**Memory** peaked at 2.38 GB, 45% of Knot's where 40% was the aim. A replica that has just restarted takes 1.88 GB. The
rest comes with the load, and was profiled later: see [memory.md](memory.md).

## The pace

A block costs each replica about the same CPU whatever it holds: some 70 messages each way, and their wake-ups, were
most of a profile at 300 updates a second. On a slower machine that left the query threads short of cores
([query-speed.md](query-speed.md)). So before this run the least time between blocks went from 15 ms to 25. That adds
about 5 ms to the median, and the two were not compared under this load. [update-tail.md](update-tail.md) compares them.
