# The whole job at 10,000 updates a second

## The questions for separate machines

[On seven machines](seven-machines.md#the-whole-job) the whole job failed at 10,000 updates a second. It takes about 50 cores, and its faults come from the kernel's TCP over long paths.
One machine of 32 cores has neither, and there the map carries that rate.

1. What does each change below gain by itself, under the whole load? That takes seven machines of 8 cores and four small ones for the registrars, but only a small zone.
2. With the chosen changes, does the job hold at 20 million delegations? And do sites that return from a pause or a cut, or 1% of lost packets, make updates late when each site has cores of its own? That takes the same machines.
3. The first machines had packets of 60,000 bytes, which hide the congestion window and make a loss rare. Do new links and ordinary faults hold with packets of 1,500 bytes? That takes the same machines, made anew, and a small zone.

[earlier-figures.md](earlier-figures.md#seven-machines) has the answers to the second. **The aim of 2 s is still missed.**

## The method

Each run began from the same copy of a signed zone of a million names, with new processes and new links, and had 36 s of 10,000 updates a second. There was no final audit.
In *the job*, Frankfurt and Sao Paulo were hostile, each machine also made and answered 120,000 queries a second, and one recovery began after 12 s.
That took 6 to 7.2 of each machine's 8 cores: 1.7 for making the queries, 1.5 for answering them, 1.1 for the tunnel, and 2 for the updates.

**Equal runs of the job differed widely**, by a factor of two in the slowest update, and once between all saved and 4% unsaved. So a single run shows only a large effect.
Dallas had the slowest host, and recovered unless Sydney is named.

## What was kept

| Change | Its own gain |
|---|---|
| [Bug 520](bug-520-verdicts-stop-a-far-registrar.md): a registrar's connection is read while its verdicts are sent | One key moves over 10,000 names a second, and not 5,700. None with 400 registrars and no fault |
| [Bug 521](bug-520-verdicts-stop-a-far-registrar.md#bug-521-needless-copies): the client sends fewer copies | None that one run could show |
| Less work on the thread that votes | 50 ms less between two full blocks. With no fault the median fell from 688 to 660 ms |
| Bug 522: assembly has threads of its own | All saved within 3.9 s, against 4% unsaved. One run each |
| Bug 454: a wide first receive window | The slowest update of a sudden peak takes 1.0 s, and not 1.4 to 2.6. Far less with packets of 1,500 bytes |

With none of them, the job's median was 2.6 s and 414 updates were unsaved. That run had only first incarnations, which bug 522 spares.
With the first four, all were saved in three runs of three, the slowest after 4.5 s, and after 2.9 and 2.7 s with Sydney recovering.

### The thread that votes

A full block has 6,700 updates. Its view took 370 ms, where distance explains 200, and longer views make fuller blocks. These are the means of a run of the job, in ms, with the waits for a core and for the pool's lock.

| | Before | After |
|---|--:|--:|
| The leader lists what is proposed already | 7 | 11 |
| It fills its block | 38 | 20 |
| It hashes the block (the median) | 10 | 4 |
| A voter puts the block together from its outline, or receives it | 43 | 23 |
| It checks the block | 10 | 7 |
| Its vote is flushed | 12 | 9 |
| It reviews the block, often before that vote had left | 26 | 14, on another thread |

An update was looked up in a hash table and then in a B-tree, four times for each block. Now the table holds what is needed. A block that is made from its outline is not hashed update by update again,
and BLAKE3 gets it in large pieces, with which it can use its lanes. The run before also had three of the rejected switches below.

**The cost.** A review that ends after its view is lost, and the leader is then judged by the view's length alone. A censor's block is small, and is still reviewed at once.

### Bug 522: assembly at a candidate's priority

A candidate reads its image on threads with niceness 10, so that it gives way to the replica that it will replace. No thread can take that back without a privilege.
Assembly was later spread over the same pool. So from a site's first recovery on, every acknowledgment waited for threads that got a tenth of a share of a busy machine. Short benchmarks have no recovery, and never saw it.
We found it because niceness, which was meant to help, did harm. The four new threads start with the first large version.

### Bug 454: new links

Timed logs showed an outline of 130 kB arriving one or two round trips after the vote that named it. We had blamed the congestion window. With large packets it was the *receive* window, which starts at 64 kB.
These are the slowest updates, in seconds, when the load leaps to 10,000 a second with no fault.

| | Packets of 60,000 bytes | Of 1,500 |
|---|---|---|
| Before | 1.4, 2.1, 2.6, 2.2 | 2.8, 2.7 |
| More time for a large block | 1.5, 1.5, 1.9, 1.4 | 2.1, 2.1 |
| `tcp_rmem` starts at 4 MB | 1.0, 1.1, 1.0 | 2.1, 2.6 |
| Both | 1.1, 1.0 | 1.8, 2.2 |
| **As built:** only the sockets between sites start so | | 2.5, 1.9 |

The setting would give strangers' connections 4 MB too. `SO_RCVBUF` alone would end the kernel's own tuning, so `SO_BUF_LOCK` switches that on again.
What remains with small packets is TCP's slow start, which only a route's `initcwnd` can change. That was not tried.

## What was not kept

The code is in [experiments/peak](../experiments/peak). `switches.patch` goes on top of `time-by-load.patch`. These runs of the job had the fixes of bugs 520 and 521 and the first row's timer, and nothing else.

| Option | Median, s | Slowest, s | Unsaved |
|---|--:|--:|--:|
| Timeouts grow with the number of open updates | 1.8 | 4.2 | |
| And niceness 5 for rehearsal, signing, assembly and storing | 2.9 | over 10 | 10% |
| And far voters are sent a notarized block only when their vote is overdue | 2.9 | over 10 | 1% |
| And the allocator gives no memory back | 2.3 | 7.6 | |
| And the query generator reads its sockets every 128 ms | 2.3 | 9.9 | |
| And all four, twice | 1.9, 2.5 | 5.9, over 10 | 0, 4% |

- **Priority for the thread that votes** was the first guess. Without a privilege it can only be had by lowering the others', which then lose to the queries. Signing took 440 ms in place of 280.
- **Timeouts by load** cut the failed views of honest leaders from 11 to 1 in the first row's run, and by less in the others. But we taught the lab's slow leader to use that time too, and its turn then took 560 to 740 ms in place of 350 to 440.
- **Timeouts by the accepted block** (`time-by-block.patch`) give a censor nothing: 50 µs for each update, up to two delays, and only beyond 100 ms. A reviewing model found no fault in it, and it takes half a second off a peak on new links.
  In the job the slowest took 3.9, 2.7 and 3.9 s with it, and 4.5, 2.9 and 2.7 without. It would add up to 0.66 s to what two hostile leaders can cost on the map, so it was left out. Take it if sudden peaks matter more than that.
- **Later forwarding** saved up to a tenth of the bytes, and lets a hostile leader make the next one look slow.

## Where the limit lies

- **Cores.** Without the queries, and with the timeouts by block, the job's slowest update took 2.2 s. No larger machines were to be had.
- **Turns.** Until the two hostile leaders are benched, a lap takes 2.1 s and has four useful blocks. Washington leads twice, but its second turn is often empty, because all unsealed blocks of one leader share one capacity.
  That Rule bounds what hostile leaders can cost, so it stays. Once both were benched, the p99 was 1.2 to 1.4 s in three runs.
- **Recoveries wait.** On full cores a candidate did not catch up while the peak lasted. Without the queries it took 15 s.
- Frankfurt signs a false acknowledgment for each update, which takes a core. It so falls seconds behind, and is in effect silent too.

## Ordinary faults

Pauses and cuts kept every update within 1.81 s, so what remained of [bug 125](bug-125-late-handover-as-far-sites-return.md) was a lack of cores. Three things were found, and not mended.

- **A returning site is slow to serve.** At 3,000 updates a second, near sites refused for 5 to 7 s after a fault of 15 s, and Tokyo and Sydney for 10 to 12 s. At 300 it was under 2 s.
  Tokyo's counters show that it executed the blocks that it had missed. Taking sealed steps should be quicker.
- **A sound replica stood still for 1.7 s,** in Sao Paulo, 11 s after its handover and while Tokyo and Sydney were cut off. It was writing segments, and its machine was nearly idle. Its status page still answered. We suspect the host's disk, and have no evidence.
  The audit of that run outlasted the time that we had given it, so there are no times for its updates. The second run is in the table.
- **With 1% loss at 3,000 a second,** the first three seconds' updates took up to 4.3 s, and later ones up to 2.3 s. Sixteen views failed, and Tokyo was benched.

## At 21 million names

These hosts were quicker than the first ones: the job took 5.4 to 6.2 cores of an honest site's machine. The queries could not be made elsewhere, since a tunnel takes about a core for 25,000 packets a second.

- **Much of the gain over the earlier 63% is the hosts'.** A release build of `f608172a`, which has none of these changes, ran the job once on the same machines, and saved every update too.
  Its median was 1,067 ms, its p99 2,897 and its slowest 3,512, against at most 959, 2,065 and 2,372. Dallas was still benched from an earlier test when it began, and recovered during it.
- The updates over 2 s came in the first 20 s, before both hostile leaders were benched, and once during London's recovery. In the other two runs an honest site was recovering for only about 4 s of the load.
- A candidate at a hostile site took 61 to 94 s, since it caught up only after the peak.
- The cold recovery fetched 7.2 GB in 33 s, stored them in 7, caught up in 6, and handed over in 5. The site's memory rose from 8.7 to 18.5 GB.
- The start with an empty folder fetched once, in 22 s. It was meant to have 300 updates a second, but the load was not ready in time.
