# The check on separate machines

One machine cannot lose power or have seven clocks. So [the independent check](../docs/promises.md) was
run against seven, again without reading the implementation. **At cb05c7b part A failed**, for marked answers in a healthy
cluster and five late answers, and B and C passed. No round has found a break of P1, P2 or P3, or a saved update lost. Most
[earlier rounds](#earlier-rounds) failed some check of time.

## Results

Commit cb05c7b, seed 1, each part once, by [the schedule](#the-schedule) below. No site was hostile.

| Part | Updates | Saved | Answers | Slowest update with at most f faulty | Slowest answer | Violations | Verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| A: 25 ms, twelve faults | 100,324 | 49,280 | 1,714,702 | 0.96 s | 2,064 ms | **242 marks, 5 gaps** | **Failed** |
| B: a machine is replaced | 30,137 | 14,948 | 496,465 | 0.67 s | 482 ms | 0 | Passed |
| C: 75 ms, three faults | 36,296 | 15,736 | 576,564 | 1.40 s | 966 ms | 0 | Passed |

In B the machine was destroyed, and the site on its successor was in force 75 s later. The sites' own load met no wrong
answer, no replica panicked, and the recorder never lagged. During A no other run shared the hosts, and each fault's steps began on time.

- **The marks in A** were all at replica 6, in two bursts of 0.2 s at seconds 9.0 and 14.7, before any fault. Its machine was slow then:
  the load on it was sent 25 to 39 ms late at the p99, and at site 1 under 4 ms. That excuses nothing. This is finding 7, so
  **cb05c7b did not remove it**. In B replica 1 marked 91 answers in one such burst, which the check does not judge, as a site was gone.
- **The gaps in A** were five proofs at replica 6, asked from second 128.8 to 129.1, while it was cut off. Each took 2.05 s or so.
  This is finding 8. The next slowest answer took 474 ms.

From a registrar's send to its third acknowledgment, in ms, for the saved updates that were sent in each stretch.
Replicas were being replaced throughout.

| Delay | Fault | Saved | p50 | p99 | Most | The worst registrar's p99 |
|---|---|--:|--:|--:|--:|--:|
| 25 ms | None, in the first 35 s | 5,391 | 219 | 381 | 520 | 397 |
| | Two without power | 5,154 | 249 | 352 | 563 | 362 |
| | Two cut off | 1,562 | 236 | 495 | 612 | 568 |
| | Two that are not heard | 1,474 | 346 | 784 | 861 | 791 |
| | Two that hear nothing | 1,549 | 233 | 695 | 843 | 773 |
| | Two slow disks | 2,242 | 276 | 725 | 957 | 915 |
| | Two full disks | 2,245 | 250 | 618 | 819 | 756 |
| | Two clocks an hour off | 2,220 | 245 | 691 | 776 | 718 |
| | One machine gone | 11,206 | 227 | 407 | 666 | 476 |
| 75 ms | None, in the first 30 s | 4,018 | 596 | 1,097 | 1,281 | 1,187 |
| | Two without power | 3,921 | 617 | 917 | 1,036 | 938 |
| | Two cut off | 1,359 | 638 | 1,021 | 1,117 | 1,060 |

- A stretch with no fault ends with the updates that are in flight when the next fault begins. At 97828c6 and 75 ms those
  took up to 1.82 s. **So a loss of two sites at 75 ms can leave as little as 0.18 s of the 2 s.**
- The target of a p99 under 400 ms at 25 ms is met with no fault and with two sites down. Each of the two commits before missed one of
  those. It is **missed under each other fault** in the table, most of which were shorter.
- After all sites had been without power for 5 s, the slowest update took 7.3 s at 25 ms, and 8.3 s at 75.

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

Safety was kept in all. Round 4 was a rehearsal while the code was being mended. It was the first with
[the mended recorder](independent-check.md#what-the-check-got-wrong), and its B only cut the power and deleted the folder.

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

Round 3 was begun twice. The first time, the recorder's machine was lost with its history, before any of it was judged.
Round 4 also ran local seeds at 5687807: 13 passed, and **8 failed** with 75 gaps.
In round 7, 851 marks were at replica 6, in four bursts, while the host took 34% of its machine's time. The other 1,001 were the test's own
doing: the step that ends the slow disks took 4.9 s, and the list of faults was left as it was.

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

## What it found

1. **A site stayed down for 8 s after its full disk was freed**, because its warden's pause between
   restarts had grown to 10 s. Since a66d8a3 the pause is at most 1 s. While its disk is full, a site still hardly answers.
2. **A clock that was stepped back by 0.5 s made its replica answer marked** for a moment, and with four
   sites stepped at once, the others too. Now [no timer runs on the wall clock](clocks.md).
3. **Some updates in flight when all sites lost power took 21 s.** That was the recorder, which waited 20 s on TCP
   connections that had died without a reset. It now probes them. In round 4, 221 such tries ended after 1.0 s.
4. **Four marked answers in a healthy cluster**, just after a rolling handover. Seen once. A likely cause has
   [since been removed](bounded-waits.md).
5. **`septet-lab ask` counted 264 and 313 wrong answers**, in rounds 1 and 2, as a replica came back after the full disk.
   They were [right answers to its previous run](late-replies.md), and the tool is mended.
6. **The recorder itself was held up, from its 59th second.** Its machine has only 16,384 ports for clients, and each TCP
   connection kept one for 60 s after its end. In 70 s with no fault it lagged 26 times, for up to 0.76 s, and with
   `tcp_max_tw_buckets=4096` never. That changes nothing that the sites are sent.
7. **A replica that is short of processor time marks all its answers, for a moment.** For 0.3 s or so before each burst, the other sites
   held queries twice as long as usual, and this one hardly at all. Then it marked every answer without waiting, though no site logged
   another as silent. That fits [leases.md](leases.md): one that fences late gets no new lease until it has caught up. That was inferred
   from the record. One cause was then found and mended in cb05c7b: [such a holder dropped its grants](bounded-waits.md#a-replica-that-trails).
   **The bursts still come**, in the same shape. They lasted 0.2 s, where one had lasted over a second, but that is one run against one.
8. **Five proofs at a replica that was cut off took 2.05 s**, while those around them took about 20 ms. Seen once. That is the time
   that two lost SYNs would cost, but no packets were captured. Whether the site, the network or the recorder's machine caused it is not known.
