# The check on separate machines

One machine cannot lose power or have seven clocks. So [the independent check](the-check-in-full.md) was also run against seven,
again without reading the implementation. [Its page](independent-check.md) explains *gap*, *mark* and *late*.

**At f29949c all three parts passed.** No round has found a break of P1, P2 or P3, or a saved update lost. But six of the eight
[earlier rounds](#earlier-rounds) failed some check of time, and each part was run only once.

[Between continents](#between-continents), and with hostile sites, safety held as well, and at dbf4f22 no answer was marked beside two hostile sites.
But **the 2 s were missed** with two sites killed and with two slow disks, and with CUBIC [1% packet loss stalled updates for 43 s](congestion-control.md).

## Results

Commit f29949c, seed 1, by [the schedule](#the-schedule) below. No site was hostile.

| Part | Updates | Saved | Answers | Slowest update with at most f faulty | Slowest answer | Violations | Verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| A: 25 ms, twelve faults | 100,400 | 49,614 | 1,721,867 | 1.25 s | 523 ms | 0 | Passed |
| B: a machine is replaced | 27,110 | 13,493 | 448,703 | 0.53 s | 381 ms | 0 | Passed |
| C: 75 ms, three faults | 36,198 | 15,863 | 577,571 | 1.57 s | 862 ms | 0 | Passed |

In B the machine was destroyed, and the site on its successor was in force 65 s later. The sites' own load met no wrong
answer, no replica panicked, and the recorder never lagged.

From a registrar's send to its third acknowledgment, in ms, for the saved updates that were sent in each stretch.
Replicas were being replaced throughout.

| Delay | Fault | Saved | p50 | p99 | Most | The worst registrar's p99 |
|---|---|--:|--:|--:|--:|--:|
| 25 ms | None, in the first 35 s | 5,104 | 217 | 354 | 638 | 429 |
| | Two without power | 5,234 | 234 | 368 | 570 | 389 |
| | One without power | 937 | 219 | 452 | 514 | 461 |
| | Two cut off | 1,517 | 219 | 507 | 579 | 550 |
| | Two that are not heard | 1,450 | 278 | 716 | 828 | 738 |
| | Two that hear nothing | 1,503 | 249 | 796 | 922 | 867 |
| | Two slow disks | 2,218 | 275 | 1,113 | 1,245 | 1,174 |
| | Two full disks | 2,216 | 259 | 728 | 878 | 828 |
| | All clocks 0.5 s off | 1,294 | 215 | 310 | 385 | 330 |
| | Two clocks 4 s off | 1,800 | 210 | 260 | 284 | 263 |
| | Two clocks an hour off | 2,261 | 220 | 642 | 707 | 668 |
| | One machine gone | 9,742 | 222 | 307 | 392 | 310 |
| 75 ms | None, in the first 30 s | 3,969 | 588 | 1,004 | 1,211 | 1,054 |
| | Two without power | 4,025 | 643 | 938 | 1,033 | 948 |
| | Two cut off | 1,363 | 621 | 971 | 1,072 | 1,007 |
| | None, after that partition healed | 2,247 | 601 | 1,305 | 1,574 | 1,445 |

- The target of a p99 under 400 ms at 25 ms is met with no fault and with two sites down. It is **missed under seven of the
  other faults**, all of which lasted 15 s or less. With two slow disks it was 1,113 ms, against 725 at cb05c7b.
- After all sites had been without power for 5 s, the slowest update took 6.4 s at 25 ms, and 8.5 s at 75. With three sites cut off for 10 s, it took 11.6 s.

## Between continents

Commit dbf4f22, with the round trips of [world.csv](../deploy/world.csv) between the sites, and the recorder in Washington (site 2).
The machines are [as below](#the-set-up), but with `--delays` and `--refresh 2m`, so there is a handover every 17 s. Their TCP used BBR. The check had
`--lease-ms 438 --query-wait-ms 1612`, as SECURITY.md gives them for this map. Each run was made once, on a newly founded cluster, and its rows followed each other.

**In no run was a saved update lost, an unmarked answer stale, or an update left without an outcome.** Times are in ms from the send to
the third acknowledgment. The percentiles are of saved updates, and the slowest is of refused ones too. An update is *at a handover* if an epoch
began while it waited. Marks are among the recorder's answers, of which there are about 5,000 a second.

| Run | Fault | For | Saved | p50 | p99 | Slowest | At a handover | Target | Marked | Benched |
|---|---|--:|--:|--:|--:|--:|--:|---|---|---|
| 1 | None | 70 s | 9,168 | 748 | **960** | 1,040 | 1,081 | p99 850, handover 1,100 | 0 | |
| | 3 and 4 killed | 35 s | 4,109 | 971 | 1,863 | **2,259** | | 1,900 | 0 | 3, 4 |
| | 1 and 2 cut off | 35 s | 3,776 | 1,106 | 1,685 | 1,896 | 1,768 | 1,900 | Only at those | 1, 2 |
| | 4 and 5 with 20 disk operations a second | 35 s | 3,684 | 1,086 | 2,012 | **2,285** | 1,790 | 1,900 | Only at those | Still 1, 2; then 4, 5 |
| | None, with `--hot-names 50000` | 55 s | 16,146 | 630 | 784 | 931, handovers included | | p99 850, handover 1,100 | 0 | |
| 2 | 4 and 5 `grind,slow-fence` | 60 s | 7,802 | 934 | 1,436 | 1,657 | 1,642 | 2,600, handover 3,400 | 0 | 4, 5 |
| 3 | 4 and 5 `withhold` | 60 s | 8,020 | 762 | 1,231 | 1,480 | 1,274 | The same | 0 | **6**, then 4, 5 |
| 4 | 1 and 4 `starve` | 60 s | 8,188 | 871 | 1,146 | 1,247 | 1,270 | The same | 0 | 1, 4 |
| 5 | All without power | 5 s | 309 | 698 | 8,306 | 8,345 | | Nothing lost | 2,785, as they start | |
| | 1% of packets lost | 60 s | 7,205 | 843 | 1,378 | 1,505 | 1,551 | Nothing lost or stale | 0 | **5, 6** |
| 6 | The same, and 4 and 5 `grind,slow-fence` | 60 s | 5,972 | 1,193 | 2,413 | 2,702 | 2,571 | Nothing lost or stale | Only at those | 4, 5 |

The check passed runs 2, 3 and 4, and **failed 1, 5 and 6** for time alone. The figures of runs 2, 4 and 6 are too good: `grind` and `starve` then sent no
certificates, and so [were passed over as leaders](review-of-tests.md#the-changes-since-28aa5c4). Run 2 [was made again](#again-with-the-sharpened-grind).

- **No fault:** the median has grown by 130 ms since the first run. The check's registrars keep adding and deleting eight names, and such versions are now
  [acknowledged one delay later](deferred-nsec3-fences.md). The simulator gives 611 and 735 ms without and with such a registrar. With 50,000 names the target is met.
  With 3,000, each of which came and went several times in 40 s, the p99 was 898 ms. So every row but that one has the extra delay.
- **Two killed:** 83 updates took over 2 s, all in one stall of 1.4 s. A further run with the debug log had one too, of 2,375 ms, and showed two honest leaders' views time
  out in a row, because their blocks reached Tokyo late. [With CUBIC in place of BBR](congestion-control.md) no view did, and the slowest took 1,541 ms.
- **Slow disks:** 101 updates took over 2 s. The two sites that had been cut off still held both places on the bench 16 s after the disks became slow.
  In a further run on a new cluster, the slow sites were benched within 12 s, the slowest update took 1,792 ms in 60 s, and the check passed.
  We did not find out which views made the two stalls of the first run.
- **Packet loss:** each site lost 1% of all that it sent, replies to the recorder included. In runs 5 and 6, 84 and 81 answers took longer than the query wait, and in run 6
  1,150 updates took over 2 s. Packets were up to 60 kB, which flatters these rows: [with 1,500 bytes](congestion-control.md) the slowest update took 3.2 s, or 43 s.

### Again, with the sharpened `grind`

Commit cc62793, in the same way, on two newly founded clusters of other machines. Each row was recorded once. **The check passed all three**, and no answer was marked.

| Cluster | Fault | For | Saved | p50 | p99 | Slowest | At a handover | Target |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 1 | None | 70 s | 8,844 | 747 | **954** | 1,073 | 1,037 | p99 850, handover 1,100 |
| | None, with `--hot-names 50000` | 55 s | 16,146 | 612 | 783 | 874 | 894 | The same |
| 2 | 4 and 5 `grind,slow-fence` | 60 s | 7,698 | 955 | 1,632 | 1,839 | 1,752 | 2,600, handover 3,400 |

The sharpened attacker costs about 200 ms more, in the p99 and in the slowest update, though machines also differ in speed. After the first 26 s no update took over 1,330 ms.
That fits the two being benched, but that cluster's replicas' logs were not kept, so its handovers are timed by the wardens' logs. Runs 4 and 6 were not made again, and their figures remain too good.
Seven of the fourteen sites lost 1 to 5% of their own query load in its first 10 s, before the recording began, and none after that.

### A cold recovery of 6 GB in Sydney

Seven machines of 8 cores held a million ordinary delegations, and 280,000 of 20 kB each, which are quick to sign and cheaper to check. Every site had 120,000 queries a
second, there were 300 updates a second, and the sources were `1=bad-chunks 5=drip`. The plain TCP streams came from the four honest sources under the same query load.

| Recovery | Received | Fetching | MB/s | Five TCP streams, MB/s | Loaded after | Whole recovery | Target |
|---|--:|--:|--:|--:|--:|--:|---|
| Cold | 6.09 GB | 43.7 s | 139 | 45 | 64 s | **77 s** | 3 minutes, and 80% of plain TCP |
| Warm, at the site's turn | | | | | 42 s | 53 s | |

In the cold one the slowest update took 1,092 ms, no query of the sites' own load was lost, and no answer was marked or wrong. **The check failed it**, for two proofs from Sydney that took 1.8 s
during the transfer, where 1.7 are allowed. The warm one was not judged. A turn's recovery [is overdue](../docs/recovery.md#when-it-does-not-go-through) after a quarter of the
period, which is 150 s by default and 60 s at least. Neither came to that, but a cold one of this size would with a period of 5 minutes or less.

### The first run between continents

That was at b5b6f6d, in the same way, but with `--lease-ms 1512` and no limit on the wait for a changing name. Safety held.

| Run | Fault | For | Saved | p50 | p99 | Slowest | At a handover | Target | Marked | Benched |
|---|---|--:|--:|--:|--:|--:|--:|---|---|---|
| 1 | None, and no query load | 56 s | 7,439 | 618 | 787 | 828 | 907 | p99 850, handover 1,100 | 0 | |
| | None | 31 s | 3,936 | 620 | 815 | 907 | 845 | The same | 0 | |
| | 3 and 4 killed | 35 s | 4,623 | 833 | 1,489 | 1,633 | 1,594 | 1,900 | Only at those, as they start | 3, 4 |
| | 1 and 2 cut off | 35 s | 4,411 | 945 | 1,697 | **2,054** | 1,459 | 1,900 | Only at those | 1, 2 |
| | 4 and 5 with 20 disk operations a second | 35 s | 3,853 | 934 | 2,036 | **2,230** | 1,549 | 1,900 | Only at those | 5, then 4 |
| 2 | 4 and 5 `grind,slow-fence` | 60 s | 7,470 | 841 | 1,481 | 1,658 | 1,199 | 2,600, handover 3,400 | 0 | 4, 5 |
| 3 | 4 and 5 `withhold` | 60 s | 8,316 | 640 | 1,221 | 1,481 | 1,050 | The same | **10,788, at all sites** | 4, 5 |
| 4 | 1 and 4 `starve` | 60 s | 8,383 | 673 | 1,001 | 1,613 | 1,065 | The same | 0 | |
| 5 | None | 32 s | 4,264 | 618 | 810 | 875 | 867 | p99 850, handover 1,100 | 0 | |
| | All without power | 5 s | 1,379 | 621 | 7,871 | 7,965 | 871 | Nothing lost | 397, as they start | |
| | 1% of packets lost | 60 s | 7,510 | 743 | 1,309 | 1,510 | 1,482 | Nothing lost or stale | 0 | **6, 7** |
| 6 | The same, and 4 and 5 `grind,slow-fence` | 62 s | 5,078 | 1,370 | 4,565 | 4,865 | 2,825 | Nothing lost or stale | 12, at 4 and 5 | 4, 5, then 4 and **6** |

The check passed runs 2, 3 and 4, and **failed 1, 5 and 6** for time alone. At that commit it did not judge marks beside hostile sites.
Today it would fail run 3.

- **Slow disks:** 181 updates took over 2 s. Two neighbours in the order of leaders were slow, and they were benched only
  within 17 and 30 s, in place of the sites that had been cut off. The simulator gives 2.0 s for the same two sites, so the miss is not the machines' doing.
- **Cut off:** three updates took over 2 s, all sent just as the partition healed. Before that the slowest took 1,930 ms, also over the target.
- **`withhold`:** these attackers sign nothing, so a seal needs all five honest sites. From the end of one epoch, site 1 did not hear
  site 3 for 5.4 s. Updates were still acknowledged, but no version was sealed for 6 s, and every site marked the answers that wait for a seal or a change.
  **We do not know why that link was silent.** A further four minutes with the links' debug log and 42 handovers did not show it again, and were not judged.
  The search found [a way in which honest links were closed](searching-attacker.md#twenty-two-core-hours) at a handover, which is mended since. But that lasted 10 s, and was not this.
  Such a link is [now remade](no-marks.md#a-link-that-stalls) within 0.9 s.
- **Packet loss:** each site lost 1% of all that it sent, replies to the recorder included, and packets were up to 60 kB. Honest Sydney and Sao Paulo
  were benched, and 23 answers took 2 to 2.9 s. With hostile sites as well, 2,178 updates took over 2 s, the recorder got only 200 a second
  out, and Sydney took a hostile site's place on the bench. Without loss, Sydney was never benched.
- The query load began late in run 1 through a mistake in its script. Run 2 was begun twice: the first time only one site was started, and nothing was recorded.

#### Its cold recovery in Sydney

Seven more machines had 4 million delegations (1.27 GB), `1=bad-chunks 5=drip`, and 300 updates a second. The plain TCP streams came from
the four honest sources, two of them from Washington, under the same query load.

| Queries a second at each site | Fetching | Useful MB/s | Five TCP streams, MB/s | Whole recovery | Slowest update | Queries lost in Sydney | Check |
|--:|--:|--:|--:|--:|--:|--:|---|
| 30,000 | 15.2 s | 83 | 49 | 27.8 s | 919 ms | 0 | Passed |
| 120,000 | 17.9 s | 71 | 47 | 29.0 s | 1,101 ms | Up to 24% of 10 s | **Failed:** 357 gaps |

That is 150 to 170% of five plain streams, where the target is 80%, since a transfer has three connections to each source. No answer was marked
or wrong. In the second run the four cores also made the queries, and in Washington ran the recorder, and three sites lost queries.
A first measurement of TCP had only four working streams, and gave 33 MB/s.

## The set-up

Seven virtual machines of 4 cores (AMD EPYC), and an eighth for the recorder, set up by
[deploy.md](../docs/deploy.md), with a shell loop for systemd and DNS on port 5300. The zone has 200,000
delegations, and the sites run with `--refresh 3m`. The delay is added between sites, and not on the way to
the recorder. The network is tunnelled, with large packets. The machines' speeds may differ by a factor of
two, and a flush takes under a millisecond, which is less than on most disks.

    septet-check record --cluster cluster.json --keys K*.private --history h.jsonl --updates 300 --seed 1
    septet-lab ask --port 5300 --pid PID --size 200000 --qps 30000 --resolvers 500    # at every site

The registrars fight over eight names, so of the 300 updates a second about half are saved and half refused.
A power loss kills all processes, and drops what was not flushed. Where two sites lose power or get a slow disk, the second
follows the first by 0.2 to 0.4 s. The recorder's machine has `net.ipv4.tcp_max_tw_buckets=4096` (finding 6).

## The schedule

It was fixed before the first run, and is the same in every round.

| Part | Second | For | Fault | Sites | Listed as |
|---|---|---|---|---|---|
| **A**, 25 ms, 350 s | 35 | 35 s | power loss | 2, 3 | `down` |
| | 82 | 6 s | power loss | 4 | `down` |
| | 100 | 5 s | power loss | all | `down` |
| | 125 | 10 s | partition | 5, 6 | `cut-off` |
| | 147 | 10 s | partition | 1, 2, 3 | `cut-off` |
| | 170 | 10 s | all that they send to other sites is lost | 2, 3 | `impaired` |
| | 192 | 10 s | all that other sites send to them is lost | 5, 6 | `impaired` |
| | 214 | 15 s | 20 disk operations a second | 2, 3 | `impaired` |
| | 242 | 15 s | full disk | 5, 6 | `impaired` |
| | 272 | 8 s | clocks stepped by 0.5 s: even sites ahead, odd ones back | all | `none` |
| | 288 | 12 s | the same by 4 s | 2, 3 | `impaired` |
| | 312 | 15 s | the same by an hour | 5, 6 | `impaired` |
| **B**, the same cluster | 5 | about 70 s | machine and disk gone; [the runbook](../docs/runbooks/replace-a-site.md), on a new one at that address | 7 | `down` |
| **C**, 75 ms, 128 s | 30 | 30 s | power loss | 2, 3 | `down` |
| | 75 | 5 s | power loss | all | `down` |
| | 100 | 10 s | partition | 5, 6 | `cut-off` |

C is a new cluster, with `--site-delay 75ms`. In rounds 1 to 3 no document gave the lease time for that, so it was
judged with 1,200 ms. Since then it is judged with the documented 800 ms, which is stricter.

## Earlier rounds

Safety was kept in all. The numbers in brackets are [findings](#what-it-found).

| Round | Commit | A | B | C |
|---|---|---|---|---|
| 1 | 111c7e1 | **Failed:** 19 updates late, 812 gaps, 3,450 marks (findings 1 to 3) | Passed | **Failed:** 22 late (3) |
| 2 | 3cb9fa5 | **Failed:** 14 late, 220 gaps, 2,311 marks (1 to 4) | Passed | **Failed:** 29 late (3) |
| 3 | a66d8a3 | **Failed:** 12 late, 1,256 marks (2, 3) | Passed | **Failed:** 34 late (3) |
| 4 | 5687807 | **Failed:** 1,168 marks (2) | **Failed:** 3 gaps (6) | |
| | 4134ebe | | | Passed |
| | 7af35df | **Failed:** 5 gaps (6) | | |
| 5 | 97828c6 | Passed | Passed | Passed |
| 6 | 542f5d9 | Passed | Passed | Not run: the code had changed by then |
| 7 | 0e4d0d8 | **Failed:** 1,852 marks (7) | Passed | Passed |
| 8 | cb05c7b | **Failed:** 242 marks (7), 5 gaps (8) | Passed | Passed |

- Round 3 was begun twice. The first time, the recorder's machine was lost with its history, before any of it was judged.
- Round 4 was a rehearsal while the code was being mended, and the first with [the mended recorder](independent-check.md#what-the-check-got-wrong).
  Its B only cut the power and deleted the folder. It also ran local seeds at 5687807: 13 passed, and **8 failed** with 75 gaps.
- In round 7, 851 marks were at replica 6, while the host took 34% of its machine's time. The other 1,001 were the test's own
  doing: the step that ends the slow disks took 4.9 s, and the list of faults was left as it was.
- In round 8 the marks were at replica 6, in two bursts of 0.2 s before any fault, while its machine was slow. In B replica 1 marked 91 answers
  in such a burst, which the check does not judge, as a site was gone.

The time to save, in ms, as p50 / p99 / most. [burnt-turns.md](burnt-turns.md) has what was done about two sites down.

| Commit | 25 ms, no fault | 25 ms, two down | 75 ms, no fault | 75 ms, two down |
|---|---|---|---|---|
| 111c7e1 | 219 / 311 / 619 | 220 / 533 / 916 | 570 / 1,027 / 1,316 | 600 / 1,520 / 1,780 |
| 3cb9fa5 | 225 / 377 / 596 | 238 / 401 / 605 | 567 / 738 / 1,181 | 605 / 1,533 / 1,796 |
| a66d8a3 | 204 / 244 / 632 | 237 / 628 / 895 | 579 / 879 / 1,139 | 605 / 953 / 1,298 |
| 5687807 | 211 / 272 / 808 | 248 / 577 / 769 | | |
| 4134ebe | | | 571 / 1,043 / 1,317 | 614 / 989 / 1,277 |
| 7af35df | 211 / 288 / 568 | 267 / 742 / 959 | | |
| 97828c6 | 217 / 350 / 652 | 226 / 379 / 622 | 562 / 1,572 / 1,819 | 601 / 1,279 / 1,487 |
| 542f5d9 | 214 / 332 / 605 | 252 / 431 / 610 | | |
| 0e4d0d8 | 258 / 479 / 610 | 257 / 391 / 530 | 577 / 1,042 / 1,234 | 713 / 1,047 / 1,141 |
| cb05c7b | 219 / 381 / 520 | 249 / 352 / 563 | 596 / 1,097 / 1,281 | 617 / 917 / 1,036 |

A stretch with no fault ends with the updates that are in flight when the next fault begins. At 97828c6 and 75 ms those
took up to 1.82 s. **So a loss of two sites at 75 ms can leave as little as 0.18 s of the 2 s.**

## What it found

1. **A site stayed down for 8 s after its full disk was freed**, because its warden's pause between
   restarts had grown to 10 s. Since a66d8a3 the pause is at most 1 s. While its disk is full, a site still hardly answers.
2. **A clock that was stepped back by 0.5 s made its replica answer marked** for a moment, and with four
   sites stepped at once, the others too. Now [no timer runs on the wall clock](clocks.md).
3. **Some updates in flight when all sites lost power took 21 s.** That was the recorder, which waited 20 s on TCP
   connections that had died without a reset. It now probes them.
4. **Four marked answers in a healthy cluster**, just after a rolling handover. Seen once. A likely cause has
   [since been removed](bounded-waits.md).
5. **`septet-lab ask` counted 264 and 313 wrong answers**, in rounds 1 and 2, as a replica came back after the full disk.
   They were [right answers to its previous run](late-replies.md), and the tool is mended.
6. **The recorder itself was held up**, for up to 0.76 s, when its machine ran short of ports. With `tcp_max_tw_buckets=4096`
   it was not. That changes nothing that the sites are sent.
7. **A replica that was short of processor time marked all its answers, for a moment**, though no site logged another as silent.
   [Two causes were found](bounded-waits.md#a-replica-that-trails): such a holder dropped its grants, which cb05c7b mended, and it took itself
   for cut off when its grants had no length, which was mended after that. At f29949c the check found no such mark, in one round.
8. **Five proofs at a replica that was cut off took 2.05 s**, while those around them took about 20 ms. Seen once, and no packets were captured.
   [The same delay was then reproduced](dead-connections.md#the-other-way-round-a-client-that-has-gone), with a connection that the server kept after its
   client had gone, and the server now drops those. The record cannot prove that this was the cause. It was not seen at f29949c.
