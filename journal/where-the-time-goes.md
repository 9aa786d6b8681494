# Where the time goes

## The question for separate machines

The main job at full size is seven sites of 8 cores on the map, with packets of 1,500 bytes, 3,000 registrars, 10,000 updates a second, 120,000 queries a second at each site, recoveries and two faulty sites.
That takes over twice the cores of one machine, and the lab's delays have no congestion control. In which phase, and at which site, does an update then lose time against distance?
The smallest cluster that answers it is seven machines of 8 cores, and four of 4 cores for the registrars.

## Method

Each site had a virtual machine of 8 EPYC cores and 32 GB, a witness on a second volume, and a timekeeper on a machine of its own, 1 to 4 ms away. The links used BBR, and went through tunnels that took about 1.2 of a site's cores in a peak.
The queries were made on the site's own machine, which took 1.4 more. The hosts were shared, and took up to half of a machine's time away. Each replica was replaced every five minutes. The build had the profile `ci`, and every figure is from one run.

`experiments/machines` sets the cluster up. Its `watch` reads each thread's running and waiting time from the kernel, and its `phases` joins the sites' logs, after their clocks have been compared over NTP.
A time counts from when the update reached Washington, where the registrars are. Seven machines have no 90%, so "all but one" stands for it. A registrar waits for the third site.

**The limit** is 276 ms: an update must reach five sites, each must learn that five have it, and the third acknowledgment must return to Washington. That counts only the round trips of `deploy/world.csv`, and no computing.

## 1. The first stable leader, before any work on cost

The zone had 20 million delegations, 60% with a DS. The target of 160 million could not be founded yet, since the import and the first signing held the zone in memory.

| Updates; queries at each site, a second | Median, ms | p99 | Slowest | Median over the limit |
|---|--:|--:|--:|--:|
| 300; 120,000 | 426 | 562 | 610 | 1.5 |
| 10,000; none | 492 | 969 | 1,976 | 1.8 |
| **10,000; 120,000, with no fault** | **2,500 to 4,900** | **24% were not saved within 10 s** | | Over 9 |
| The same, with the chair and its deputy hostile from second 15 | | 71% were not saved by the end | | |
| The same with no fault, rotating leaders and a million names | | 7,700 a second were ordered, and 30% were not saved by the end | | |

No saved update was missing after the first three runs, and no answer was wrong or stale. The audit of the last two did not end in time. By the last run Washington's host took 3.5 of its cores away, so that row shows only that rotating leaders fail too.

| At 10,000 a second with no queries: median; p99, ms | Third site | Half | All but one | Last | Last most often |
|---|--:|--:|--:|--:|---|
| Has the block | 89; 170 | 98; 182 | 139; 255 | 169; 343 | Sydney, 90% |
| Block is final | 306; 397 | 310; 405 | 341; 430 | 352; 444 | Sydney, 86% |
| Executed | 308; 402 | 313; 408 | 344; 435 | 356; 451 | Sydney, 82% |
| Signed | 360; 462 | 369; 475 | 386; 562 | 407; 653 | Sydney, 76% |
| Assembled | 387; 498 | 397; 516 | 418; 637 | 446; 723 | Sydney, 71% |
| Acknowledged | 425; 671 | 436; 683 | 467; 752 | 509; 801 | Sydney, 57% |
| The registrar has it | 463; 710 | 478; 733 | 549; 831 | 597; 899 | Sydney, 82% |

| The whole job, with no fault | Third site | Half | All but one | Last | Last most often |
|---|--:|--:|--:|--:|---|
| Has the block | 682; 39,193 | 710; 39,202 | 820; 39,305 | 884; 39,397 | Sydney, 33% |
| Block is final | 1,044; 39,506 | 1,056; 39,513 | 1,083; 39,527 | 1,124; 39,540 | Sydney, 22% |
| Executed | 1,157; 39,683 | 1,192; 39,692 | 1,358; 39,961 | 1,663; 40,115 | Tokyo, 33% |
| Signed | 1,436; 39,967 | 1,453; 39,996 | 1,562; 40,196 | 1,868; 40,286 | Tokyo, 31% |
| Assembled | 1,666; 40,259 | 1,720; 40,272 | 2,002; 40,496 | 3,042; 42,182 | Dallas, 34% |
| Acknowledged | 1,908; 40,605 | 1,959; 40,609 | 2,267; 40,699 | 3,347; 42,555 | Dallas, 34% |
| The registrar has it | 1,952; 40,619 | 2,015; 40,654 | 2,324; 40,806 | 3,397; 42,637 | Dallas, 34% |

| A site's machine | 10,000 a second | The whole job |
|---|--:|--:|
| Computing, of 8 cores; the replica's part | 3.6 to 4.6; 2.4 to 3.3 | 5.6 to 6.5; 3.1 to 3.8 |
| Taken away by the host, cores | 0.1 to 2.1 | 0.1 to 0.8 |
| Sending, MB a second | 22 to 25, and 45 at the chair | 21 to 27 |
| The disk is busy | 8 to 15% | 4 to 5% |
| The thread for votes and links runs; waits for a core (four sites) | 26 to 36%; 10 to 23% | 13 to 16%; 37 to 50% |
| Blocks a second | 20 | 6 |

**Without queries an update mostly waits for distance.** Of the 187 ms over the limit, computing is about 30 (execution and assembly), and the wait for the next block 30. The rest is the round for signature shares, and the wait for releases.
Sydney is last because it is farthest, and it had a recovery. The slowest 1% are the peak's first three seconds, on connections that were new. Later ones lost up to 300 ms waiting for releases, probably because a site that holds a lease was short of cores.

**The whole job failed in coordination, with a quarter of the cores idle.** One late block deposed the honest chair in second 3. Each new chair then began with a block of about 6,500 updates, which voters could not check within deadlines that count only distance, so there were 13 chairs in a minute.
With so few and so large blocks nothing overlaps, and a seal took 1.8 s. A leader may have 14,700 unsealed updates, which is then 8,000 a second. That is less than the load, so the backlog never drained. The last sites were those whose hosts were slowest.

So the order of work is: deadlines that do not blame a chair for a slow cluster, small blocks also behind a backlog, priority for the thread that votes, and less CPU for each update.
We had expected CPU alone to be the limit, since the same load without queries had held on one machine.

## 2. With small blocks behind a backlog, and cheaper updates

This is commit 5e4c074d on other machines, with 4 million delegations. It has [deadlines that allow for the load](chair-under-load.md), [parallel execution](parallel-execution.md), [flat batches](flat-batches.md) and [urgent threads](urgent-threads.md).
Washington's host was again the slowest: the same work took about 1.6 times as long there as in Dallas. No saved update was missing, and no answer was wrong or stale.

| Updates; queries at each site, a second | Median, ms | p99 | Slowest |
|---|--:|--:|--:|
| 300; none | 374 | 580 | 640 |
| 300; 120,000 | 490 | 619 | 705 |
| 10,000; none. Dallas lost 3.6 cores to its host, and 175 of 56,000 queries failed | 584 | 1,162 | 1,280 |
| **10,000; 120,000, with no fault** | | **37% were not saved within 10 s** | |
| The same, with the query threads and their load at nice 5 | 1,323 | 14% were not saved | |

| The whole job, for the updates that Washington read | Third site | Half | All but one | Last | Last most often |
|---|--:|--:|--:|--:|---|
| Has the block | 110; 381 | 124; 413 | 162; 461 | 189; 643 | Sydney, 87% |
| Block is final | 358; 637 | 366; 645 | 387; 661 | 398; 681 | Sydney, 64% |
| Executed | 364; 654 | 373; 656 | 396; 737 | 409; 801 | Sydney, 50% |
| Signed | 429; 822 | 438; 823 | 460; 889 | 474; 919 | Sydney, 50% |
| Assembled | 452; 852 | 466; 896 | 491; 993 | 518; 1,065 | Washington, 43% |
| Acknowledged | 548; 1,099 | 560; 1,125 | 600; 1,204 | 655; 2,023 | Sao Paulo, 36% |
| The registrar has it | 590; 1,178 | 613; 1,200 | 674; 1,251 | 726; 2,060 | Sydney, 62% |

**The cascade of chairs was gone, and the bottleneck moved to the chair's sockets.** Its machine computed on 6.8 of 8 cores, and the others on 5.5 to 6.1. Its four threads for connections each ran for 10 to 15% of the time, and waited for a core for 56 to 77%.
So it ordered 6,800 updates a second. An update waited 42 ms for its block at the chair, and 3,400 ms at the other sites, which had updates that the chair had not read.

**The chair kept its seat all the same.** Each site passed on at most 1,600 updates a second, and the chair owed only those. A hostile chair could have used that too. We had not thought of a chair that is slow only towards its clients.

**At 300 a second we had made the median worse,** from 426 to 490 ms. Updates were signed after 323 ms and acknowledged only after 435. A new rule [turns early fences off under packet loss](lost-packets-and-leases.md), and it most likely took the hosts' hiccups for loss: the links retransmitted under 0.02% of their packets.

The import of 160 million delegations from a pipe ran beside this, on a further machine of 8 cores that also generated the zone. It took 287 s, and 404 s with the owners. The machine's anonymous memory peaked at 2.6 GB, and the scratch files at 16.3 GB.

## The question at 160 million names

One machine has disk for at most one copy of such a zone beside the builds. Do seven machines of 8 cores, 32 GB of memory and 32 GB of disk found it between continents, and does an update then take longer than at 4 million names?

## 3. 160 million names

This is commit 0bf7283b on a third set of machines, with 5% DS, the map's delays from the start, packets of up to 60,000 bytes, `memory_mb = 32000` and no recoveries. The machines had 24 GB of free disk, and did not allow a higher limit on locked memory.
**The zone was founded, but by five sites only, and the whole job has not run at this size.**

| Phase | Took | Aim |
|---|--:|--:|
| `site join`, with the generator on the same cores: the import alone, at the four fastest sites | 321 to 347 s | 300 |
| From the first site's start until five vote | 2 min | |
| Until the unsigned segments are written, and signing has begun in earnest | 4 min | |
| The signing, at 82,000 names a second | 32 min | 15 in all |

A site's memory peaked at 22.4 to 22.6 GB, and its disk at 19.6 GB. Sao Paulo kept 9 GB more on its heap throughout, and reached 30.1 GB. That is not diagnosed.
All five had to sign each batch, so the slowest set the pace. In one sample the two slowest hosts were 9% idle and had lost over a fifth of their time, while the two fastest were 53 and 62% idle.

**Dallas and Washington imported more slowly, and started one to three minutes after the others had begun.** They then fetched the unsigned zone onto the heap. Dallas failed for lack of disk at 21 GB of memory, and we stopped both.
[A later change](first-signing-in-segments.md) lets such a site fetch into segments, but has not run at this size.

With those two down, 300 updates and 120,000 queries a second ran for 20 s, straight after the signing. All 6,000 updates were saved, with a median of 787 to 815 ms, a p99 of 1,148 and at most 1,261. No answer was wrong or stale.
At a site, an update spent 363 to 467 ms in ordering, 70 to 121 in signing, and at most 13 in execution and assembly, so the zone's size is a small part of it. Three sites lost 4 to 9% of the local queries.

## The questions before the release

Does the whole job hold on eight cores now that sites pass on what a chair has left out, also with the chair and its deputy killed or hostile at the peak? The cluster of the first question answers that.
Then, at 160 million names: do all seven sites found the zone with default settings, how long do a start, a recovery and an export take, and does the job hold there too?

## 4. The whole job, with updates passed on to the chair

This is commit 75d2b890 on a fourth set of machines, with 4 million delegations of the real shape and 5% DS, packets of 1,500 bytes, and a recovery at some site every 43 s. Each run offered 10,000 updates a second for 40 s. All runs are listed, in their order.

| Queries a second at each site | Faults | Nice value of the query threads | Median, ms | p99 | Slowest | Not saved |
|--:|---|--:|--:|--:|--:|--:|
| 120,000 | None | 0 | The audit did not end, so there is no report. All sites but London kept up | | | |
| 120,000 | None | 10 | Likewise, with Sydney behind | | | |
| 120,000 | None | 5 | 585 | 853 to 855 | 922 | None |
| **120,000** | **None** | **0, the default** | **598 to 603** | **1,084 to 1,087** | **1,173** | **None** |
| 120,000 | Chair and deputy hostile from second 15 | 5 | | | | 60% |
| 20,000 | The same | 5 | | | | 58% |
| 20,000 | Both killed in second 15 | 5 | | | | 47% |

The times are those of three of the four machines for the registrars. The fourth lost the most time to its host, and sent late. Its p99 was 2,353 and 1,187 ms in the third and fourth runs, and its slowest updates took 3,784 and 2,384.
No audit that ended found a saved update missing, and no answer was stale. In both runs with hostile sites the honest ones fell into an outage, and gave marked denials without an SOA, which the lab counts as wrong answers: 10 to 12 and 113 to 115 at each machine.

**In all three runs with faults, Frankfurt's host took 3.4 to 3.9 of its 8 cores away,** and in two London's took 0.9 and 2.0. Frankfurt was behind before the faults began, so the cluster had three faults or four. These runs do not show what it does beside two.

| The third run: median; p99, ms | Third site | Half | All but one | Last | Last most often |
|---|--:|--:|--:|--:|---|
| Has the block | 81; 119 | 90; 149 | 134; 263 | 157; 359 | Sydney, 81% |
| Block is final | 332; 421 | 340; 435 | 368; 462 | 382; 504 | Sydney, 44% |
| Executed | 336; 424 | 346; 451 | 379; 491 | 429; 692 | Sao Paulo, 57% |
| Signed | 390; 513 | 406; 529 | 433; 613 | 482; 774 | Sao Paulo, 54% |
| Assembled | 408; 540 | 430; 573 | 466; 722 | 680; 2,102 | Sao Paulo, 66% |
| Acknowledged | 535; 799 | 559; 821 | 627; 876 | 742; 2,118 | Sao Paulo, 58% |
| The registrar has it | 573; 846 | 606; 863 | 716; 974 | 820; 2,177 | Sao Paulo, 51% |

That is 2.1 times the limit at the median. Machines computed on 5.5 to 7.0 cores, of which the replica had 3.0 to 3.8. They sent 22 MB a second, and the chair 45, and their disks were busy for 7 to 11% of the time.
Sao Paulo was last because it had a recovery, which lasted the whole peak. The largest avoidable wait is the 127 ms for releases after assembly: starved sites make links look late, which turns early fences off.

**These machines are smaller than they look.** A profile of Dallas gave the query generator 1.7 cores, and the tunnels and their interrupts about one. Another 1.6 were idle, although threads waited for a core half of the time: nearly every span of 20 ms had one or two idle cores.
The guests' kernel is started with an option that packs tasks onto few cores, which is the likely cause. We left that alone. So a replica had about 3.4 cores, and needs all of them. In each run one site fell behind and refused 26 to 98% of its local queries, while the others answered with a p99 of 26 to 1,900 ms.

**A lower priority for the query threads was not adopted.** It gave the better p99 in one pair of runs, but the hosts' noise between runs is as large, and more sites lost queries with it. It would also put answers behind every other program on the machine.

[Later runs on one machine](peak-with-faults.md) showed that two faults alone cause no collapse, and led to two fixes for the slow third site.

## 5. 160 million names at all seven sites

These are the same machines, with Frankfurt's replaced, and packets of 1,500 bytes. The zone had 160,960,064 delegations, 5% with a DS. All settings were the defaults, so a site was recovered every 86 s.
The founding and the first three runs had commit f784c946. The restart and the later runs had fc39ddfb, whose code is that of 6fc5fd87.

| Phase | Took | Aim |
|---|--:|--:|
| The import alone, with the generator on the same cores | 274 to 350 s | 300 |
| All of `site join` | 7 to 9.4 min | |
| From the sites' start until five serve; until all seven do | 31.2; 31.7 min | 15 |
| A warm recovery with no load, twice | 27 s | 15 |
| One under 120,000 queries and 300 updates a second | 44 s, and over 64 s during an attack | 30 |
| A cold recovery in Sydney, with no load and no liar, on 4.5 GB of free disk | 168 s | 180, with two liars |
| From a restart of all sites until each has loaded the zone | 21 to 30 s | 10 |
| `export` | It ran out of room for its temporary files after 4 minutes, at 5 GB of memory | 5 min and 4 GB |

In the founding, a machine's anonymous and mapped memory peaked at 25.0 to 27.6 GB, against an aim of 26. A site's disk peaked at 19 to 23 GB. Afterwards a site held 21 to 22 GB.
The first signing was bound by the links: each site sent 65 to 82 MB a second through its tunnel, with half of its cores idle. The chair changed every 3 to 5 s meanwhile, and two sites fell behind and fetched the zone again.
[Changes since then](founding-on-a-full-machine.md) have not run at this size. Nor have `sync`, a mirror or a rollover.

| Updates; queries at each site, a second | Faults, from second 15 | Seconds | Median, ms | p99 | Slowest | Queries that a sound site lost |
|---|---|--:|--:|--:|--:|---|
| 300; 120,000 | None | 90 | 396 to 401 | 541 to 549 | 656 | 4% at one site, under 0.5% at the others |
| 300; 120,000 | Chair and deputy play `grind` | 75 | 567 to 569 | 1,399 to 1,472 | **2,047** | 1.8% at one site |
| 10,000; 120,000 | None | 40 | The audit did not end. At the end 4 to 15% were not yet saved | | | 15, 55 and 98% at three sites |
| 10,000; 120,000, on fc39ddfb | None | 40 | 814 to 822 | 1,479 to 1,487 | 1,607 | **93% at two sites**, up to 1.1% at the others |
| 300; 120,000, on fc39ddfb | Chair and deputy play `grind` | 75 | 576 to 577 | 1,721 to 1,842 | **2,489** | 0.7% at one site |
| 10,000; 20,000, on fc39ddfb | Washington and Sydney are killed. Sydney was the deputy, and Dallas the chair | 40 | 591 to 595 | 1,012 to 1,021 | 1,224 | None |

In the five runs with a report, every update was saved, none was missing afterwards, and no answer was wrong or stale. The ranges are those of the four machines for the registrars.
In both attacks the slowest updates came in the attack's first seconds. In the second, Washington had become the chair 9 s earlier, and Dallas, which was to follow it, spent 2 cores on a recovery. That may explain the 440 ms more, but it was not diagnosed.

| The fourth run, at the five sites that kept up: median; p99, ms | Third site | All but one | Last | Last most often |
|---|--:|--:|--:|---|
| Has the block | 155; 266 | 167; 301 | 190; 466 | Sydney, 82% |
| Block is final | 505; 712 | 521; 757 | 540; 786 | Sydney, 62% |
| Executed | 511; 722 | 529; 762 | 549; 799 | Sydney, 52% |
| Signed | 604; 857 | 616; 872 | 640; 985 | Sydney, 32% |
| Assembled | 665; 929 | 697; 1,062 | 796; 1,572 | Sao Paulo, 31% |
| Acknowledged | 728; 1,413 | 761; 1,443 | 863; 1,604 | Sao Paulo, 44% |
| The registrar has it | 797; 1,464 | 833; 1,496 | 932; 1,663 | Sydney, 46% |

That is 2.9 times the limit. The machines computed on 5.9 to 6.6 cores, sent 22 MB a second, or 45 at the chair, and had their disks busy for 6 to 8% of the time.
Frankfurt and London lost 0.7 and 0.8 cores to their hosts, fell behind, and did not catch up before the peak ended. So every quorum needed Sydney, and Dallas was the chair since Washington had been benched at the restart.

## What stood in the way at 6fc5fd87

- **At 300 a second** the median is 1.2 times the limit [on one machine](figures-of-0-3-0.md), and 1.45 times at 160 million names under the query load. The rest is the wait for the next block, the round for signature shares, and releases.
- **At 10,000 a second with the queries, these machines have no slack.** Updates are saved in time, but the sites on the slowest hosts fall behind and refuse queries until the peak ends. That uses up the two faults that the cluster can take.
  An update still costs three to four times its floor, and no one function has over 4% of that.
- **A hostile chair and deputy cost about 1.9 s by the deadlines alone,** which leaves too little for real links and busy cores.

## The questions for the work on cost at level 10

One machine of 32 cores cannot run the whole job, and its proxies hide TCP. At 160 million names, with a site's default settings: where does the whole job lose time before this work, what does the work gain there, and do the 2 s hold beside two hostile or killed sites at the peak?
The cluster of the first question answers that. Founding the zone takes 45 minutes, so one founding serves the runs before and after.

## 6. Before and after the work on cost at level 10

These are a fifth set of machines, with the same method and packets of 1,500 bytes. *Before* is the release build of cff48015, and *after* the `ci` build of d0c893a8. [The cost at level 10](cost-at-level-10.md) has the changes.
The load began from rest, and lasted 20 to 30 s. The query generator was kept to two cores, but for the first row. **Each row is one run, and the hosts took up to 4.3 of a machine's 8 cores away, at other sites in each run.** The last column gives the most.
Times are those of the worst of the four machines for the registrars. No audit that ended found a saved update missing, and no answer that was checked was wrong or stale.

| Names | Updates; queries at each site | Code | Chair | Median, ms | p99 | Slowest | Not saved | Queries lost, at the sites that lost over 1% | Cores taken away |
|--:|---|---|---|--:|--:|--:|--:|---|--:|
| 4 million | 10,000; 120,000 | Before | Four in turn | 3,148 | | | 14% | 10 to 96% at five | 2.0 |
| | The same | Before | Washington | 1,043 | 1,986 | 2,300 | 0 | 23 to 82% at three | 2.4 |
| | 10,000; none | Before | Washington | 1,112 | 2,247 | 2,710 | 0 | | 3.8 |
| | | Before | London | 562 | 747 | 949 | 0 | | 1.6 |
| | | After | Washington | 393 | 550 | 734 | 0 | | 1.0 |
| | The same, and chair and deputy play `grind` from second 8 | Before | | 777 | 4,246 | **4,497** | 0 | | 2.9 |
| | | After | | 695 | 3,676 | **4,063** | 0 | | 1.0 |
| 160 million | 300; 120,000 | Before | Washington | 526 | 775 | 945 | 0 | 81 and 87% | 4.3 |
| | **10,000; 120,000** | **Before** | Four in turn | 2,899 | | | **3.6%** | 3 to 88% at five | 3.0 |
| | | **After** | Dallas | 669 | 1,213 | 1,351 | 0 | 24, 75 and 79% | 1.0 |
| | | After | Not noted | 644 | 981 | 1,719 | 0 | 41 and 53% | 0.5 |
| | | After | Not noted | 604 | 984 | 1,155 | 0 | 8 and 53% | 0.9 |

In the last row one machine's audit did not end in time. One more run before the work sent only a quarter of its load, by our mistake, and is left out. Three more runs after it had [another priority](cost-at-level-10.md#a-lower-priority-for-the-query-threads-that-help).

| The whole job before: median; p99, ms | Third site | Half | All but one | Last | Last most often |
|---|--:|--:|--:|--:|---|
| Has the block | 277; 9,691 | 315; 9,728 | 592; 9,756 | Never | Frankfurt, 73% |
| Block is final | 759; 9,983 | 777; 9,994 | 846; 10,031 | Never | Frankfurt, 85% |
| Executed | 779; 9,992 | 815; 10,001 | 1,375; 10,416 | Never | Frankfurt, 91% |
| Signed | 1,178; 10,254 | 1,211; 10,291 | 1,485; 10,524 | Never | Frankfurt, 90% |
| Assembled | 1,403; 10,330 | 1,773; 10,383 | 3,679; 11,615 | Never | Frankfurt, 81% |
| The registrar has it | 1,874; 10,650 | 2,076; 10,724 | 3,816; 11,684 | Never | Frankfurt, 80% |

"Never" means that the site fetched the result, and did not execute the block. Frankfurt's host took three of its cores away. The others computed on 5.5 to 6.9 cores, and saved 8,700 updates a second.

| The first run after, at the five sites that kept up | Third site | All but one | Last | Last most often |
|---|--:|--:|--:|---|
| Has the block | 138; 323 | 154; 345 | 166; 432 | Tokyo, 52% |
| Block is final | 423; 665 | 442; 679 | 459; 716 | Tokyo, 47% |
| Executed | 427; 674 | 447; 684 | 464; 724 | Tokyo, 45% |
| Signed | 505; 761 | 516; 781 | 535; 892 | Tokyo, 41% |
| Assembled | 546; 808 | 574; 877 | 628; 961 | Tokyo, 41% |
| The registrar has it | 650; 1,195 | 689; 1,209 | 740; 1,272 | Tokyo, 56% |

That is 2.4 times the limit of 276 ms. The machines computed on 5.4 to 6.7 cores, of which the replica had 3.2 to 4.0 and its query threads 1.4 to 1.5. They sent 22 to 25 MB a second, or 42 at the chair, and their disks were busy for 5 to 7% of the time.
Frankfurt fell behind during its recovery, and Sydney's processor was the slowest. At the chair, the thread for votes ran for 36% of the time and waited for a core for 44%.

| After, with 4 million names and no queries | Third site | Half | All but one | Last | Last most often |
|---|--:|--:|--:|--:|---|
| Has the block | 72; 98 | 81; 106 | 119; 161 | 145; 340 | Sydney, 92% |
| Block is final | 284; 344 | 289; 349 | 317; 384 | 327; 393 | Sydney, 94% |
| Executed | 285; 346 | 290; 350 | 318; 385 | 328; 396 | Sydney, 94% |
| Signed | 328; 392 | 345; 402 | 354; 425 | 372; 442 | Sydney, 84% |
| Assembled | 337; 402 | 353; 411 | 366; 437 | 384; 455 | Sydney, 85% |
| The registrar has it | 379; 539 | 395; 542 | 467; 670 | 535; 852 | Sydney, 86% |

That is 1.4 times the limit, on 2.5 to 3.6 cores. So with cores to spare an update waits for distance, and beside the queries it waits for a core.

The founding, with the earlier code, took 8 to 11 minutes for `site join` and 36 for the first signing, in which the chair changed 314 times. Those changes lengthen the time on the bench, so Washington was still benched ten minutes after the next restart.
That restart took 35 to 56 s until the sites served. Two sites [ran out of memory](bug-2141-out-of-memory-at-160-million.md). No run at 160 million names had hostile or killed sites: by then a third site was down.
