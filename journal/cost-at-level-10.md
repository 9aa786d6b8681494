# The cost of an update at level 10: what was gained, and what stands in the way

An update cost a replica about as much CPU as in 0.2.0, and the whole job did not hold on eight cores. Four parts were worked on side by side. **Most targets are still missed.**

## What each part gained by itself

These are µs for an update at 5,000 to 10,000 a second, on a Xeon with IFMA that compilers shared. Each part's file has its steps, its floor and the options that lost.

| Part | Before | After | Aim |
|---|--:|--:|--:|
| [Threshold signing](signing-without-waste.md) | 30.5 | 19 to 20 | 18 |
| The same with only AVX2; with algorithm 13 | 90; 80 | 36; 34 | |
| [Execution, the tries and the store](execution-and-tries.md) | 57 | 41 | 25 |
| [Intake and acknowledgments](intake-cost.md) | 56 | About 50, by the sum of its steps | 25 |
| [Links, votes and leases](timetable.md), in cores for the whole replica at 300 a second | 0.57 | 0.42 | 0.27 |

## The whole, against 82180db4

Release builds of 82180db4 and d0c893a8 took turns on 32 EPYC cores without IFMA, with the seeds 1 to 3. A star marks a round in which the host kept the cores waiting for over 300 s in all. In the others it was 5 to 32 s.

    B="septet-lab bench --seed $SEED --delays deploy/world.csv --clock timekeeper --seconds 10"
    $B --size 200000 --updates 10000 --registrars 1000 --qps 0         # the peak, also with --algorithm 13 and --registrars 3000
    $B --size 20000 --updates 300 --qps 1000                           # the usual load
    $B --size 300000 --updates 10000 --registrars 400 --hostile 2=slow-leader,slow-fence,withhold --hostile 3=slow-leader,slow-fence,censor

| Case | Code | A replica's CPU for an update, µs | Median, ms | p99 | Slowest |
|---|---|--:|--:|--:|--:|
| The peak | 82180db4 | 275, 265, 273\* | 759, 630, 783\* | 1,521, 1,084, 1,578\* | 1,715, 1,323, 1,872\* |
| | d0c893a8 | 166, 206\*, 203\* | 433, 786\*, 619\* | 640, 1,116\*, 943\* | 733, 1,307\*, 1,147\* |
| With algorithm 13 | 82180db4 | 304, 303, 434\* | 807, 773, 3,136\* | 1,229, 1,266, 6,776\* | 1,350, 1,482, 7,901\* |
| | d0c893a8 | 220, 297\*, 240\* | 474, 2,297\*, 818\* | 633, 5,977\*, 1,231\* | 700, 6,497\*, 1,434\* |
| With 3,000 registrars | d0c893a8 | 192, 219\*, 218\* | 395, 836\*, 768\* | 641, 1,144\*, 1,176\* | 718, 1,352\*, 1,556\* |
| The usual load | 82180db4 | 1,253, 1,172, 1,319\* | 456, 452, 454\* | 660, 648, 653\* | 702, 681, 704\* |
| | d0c893a8 | 1,860, 2,140\*, 1,982\* | 373, 370\*, 373\* | 423, 394\*, 391\* | 472, 406\*, 399\* |
| Two hostile sites | 82180db4 | 283, 306, 315\* | 1,156, 1,712, 1,886\* | 2,139, 3,133, 3,655\* | 2,516, 3,548, 4,149\* |
| | d0c893a8 | 187, 205\*, 203\* | 518, 1,245\*, 656\* | 2,125, 3,670\*, 2,724\* | 2,333, 4,112\*, 3,043\* |

Every update was saved, and no answer was wrong or stale. The median of 373 ms at the usual load was [a bug of that commit](bug-2140-acknowledgments-disagree-on-the-room.md), which these runs found.

After its fix, `ci` builds of 82180db4 and 6367bd05 took turns on a quiet machine of the same kind. They ran the peak, the usual load for 20 s, and the peak with `--qps 100 --kill-at 4 --kill-at 4`.
[docs/performance.md](../docs/performance.md) has those runs. The medians of the CPU for an update were 291 and 199 µs at the peak, and 1,344 and 2,047 at the usual load.

## The targets

| Target | Result | |
|---|---|---|
| In the whole job every update is saved | In all runs after the work. Before it, 3.6% were not | Met |
| Its p99 is at most 550 ms | 981 to 1,213. Without queries, and with 4 million names, 550 | Missed |
| Under 0.01% of its queries are lost | Two or three sites lost 8 to 79% in each run | Missed |
| At most 2 s beside two hostile sites at the peak | 2.3 s at best on one machine, and 4.1 s on seven | Missed |
| The same with two killed | 1.1 s with Sydney and Sao Paulo. With the chair, 1.3 s in the simulator, before the work | Met as far as it was run |
| 0.4 of the CPU of 82180db4 at the peak | 0.68 in three quiet pairs, and 0.72 with algorithm 13 in one | Missed |
| No more CPU than 0.2.0 at 300 a second | A fifth less than before, but 1.5 times that of 82180db4, and so about twice that of 0.2.0 | Missed |
| 90% of the best rate is saved in an overload | About 75% with two cores a site, and a sixth with one | Missed |
| The p99 at 300 a second does not rise | 339 and 339 ms against 341, in runs of 40 s at the same time. In runs of 12 s it was 371 to 385 against 341 to 348, which we did not trace | Met in the longer runs |
| A referral gets no slower | 0.43 to 0.44 ms, against 0.37 to 0.41 at 82180db4 in turn. 6fc5fd87 took 0.39 and 0.44 on another machine | Missed against 82180db4, and not traced |

A model that wrote none of the code timed the other interfaces against cff48015, three to six times each. `nsupdate`, a backup and a first start were no slower.
`sync` between near sites was up to 29 times slower, which was [bug 2118](bug-2118-parallel-updates-went-one-by-one.md). A guard on the map takes 35 ms longer for a name that has just changed, which is the price of [shared flushes](timetable.md). A restart on the map took about 75 ms longer, which nobody traced.

## What stands in the way

- **The profile is flat.** Outside the curve's arithmetic no function has over 2 µs. With 3,000 registrars nearly every update has a read and a write of its own, on a connection that is in no cache. Only a format for batches would end that, and registrars are to keep sending plain RFC 2136.
- **At 300 a second the blocks are the cost.** The chair makes 48 a second, and the CPU of 0.2.0 needs a gap that raises the p99 by about 35 ms.
- **The whole job needs more cores than these machines give.** Queries take 1.4 to 2 cores in the replica, over half of it in the kernel. Their generator and the tunnels take 2.5 more, and the kernel leaves about 1.5 idle while threads wait.
- **Two hostile leaders use up the 2 s before any computing.** In the simulator, with 1,000 registrars and `--window-kib 3000`, the slowest update at the peak takes 1.6 to 1.7 s beside a hostile chair and deputy, and 2.8 s beside two hostile chairs, since a new chair has 1.2 s to warm up.
  On seven machines the next honest chair began 2.1 s after the attack. It then had 21,000 updates to work off, at about 20,000 a second while 10,000 more came, and [lost its seat](bug-2142-chair-falls-behind-a-backlog.md).

## Options that lost

### Oldest first

After a stall, fair rounds put a large registrar's oldest updates last. We expected the order of arrival to gain 0.5 s. [The patch](../experiments/oldest-first) gives up all fairness, so it shows the most that such a rule could gain.
Beside the two hostile sites above, before the other work, the slowest update took 2,380, 2,296 and 2,409 ms with it, against 2,678, 2,425 and 3,195. That is 0.3 s at the median, and still over 2 s. It does not pay for a second rule beside the fair one.

### A lower priority for the query threads that help

A site that falls behind refuses most queries, so it seemed better to drop a few first. We gave all query threads but the lead a nice value of 10, from outside, in alternate runs of the whole job at 160 million names.

| Nice value | An update's p99, ms | Sites that fell behind and had no recovery |
|--:|--:|--:|
| 0 | 1,213, 981, 984 | 1, 2, 1 |
| 10 | 817, 783, and one audit did not end | 0, 0, 0 |

So it helps updates. But a site that began a recovery lost 17% of its queries with it, and another 8% without it, because the eight threads that verify the zone then outweigh those for queries. Lowering those too would let an intruder [starve its successor](starving-the-successor.md).
Each site has a recovery every ten minutes, and a peak seldom. It was not built. A priority that falls only while the site is behind is left to try.

## The lab's proxy hid the peak

With 3,000 registrars on the map, one machine saved none of 100,000 updates in five runs of six, although the sites ordered them in their usual time. We blamed the replica's limit on connections, then the proxy's buffers and wake-ups, and then the client's repeats.
The cause was the proxies' `bind` to port 0. They held 18,000 ports of one address, and the kernel's search for a free one filled their cores, until clients gave up and dialled again. They now leave the port to `connect`. The lab of 82180db4 also fails with so many registrars, so the comparison has 1,000.
