# The check on separate machines

One machine cannot lose power or have seven clocks. So [the independent check](../docs/promises.md) was
run against seven, again without reading the implementation. **At 0e4d0d8 part A failed**, for marked answers in a healthy
cluster, and B and C passed. No round has found a break of P1, P2 or P3, or a saved update lost. Most
[earlier rounds](#earlier-rounds) failed some check of time.

## Results

Commit 0e4d0d8, each part once, by [the schedule](#the-schedule) below. No site was hostile.

| Part | Updates | Saved | Answers | Slowest update with at most f faulty | Slowest answer | Violations | Verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| A: 25 ms, twelve faults | 100,039 | 48,932 | 1,706,211 | 1.02 s | 511 ms | **1,852 marks** | **Failed** |
| B: a machine is replaced | 32,091 | 15,916 | 527,918 | 0.62 s | 427 ms | 0 | Passed |
| C: 75 ms, three faults | 36,213 | 15,285 | 570,294 | 1.57 s | 889 ms | 0 | Passed |

In B the machine was destroyed, and the site on its successor was in force 82 s later. The sites' own load met no wrong
answer, no replica panicked, and the recorder never lagged.

**The marks in A** have two causes.

- 851 were at replica 6, in four bursts: at seconds 111.6, 112.2, 210.2 and 348.9. The last came 21 s after any fault, and lasted
  over a second, until the load ended. The host took 34% of that machine's processor time during A, and 9 to 25% of the others'.
  That excuses nothing. This is finding 7.
- 1,001 were at replica 3, from second 234.5 to 236.9. The step that ends the slow disks took 4.9 s, so they were slow until about
  second 234.3, where the list of faults says 229.5. These marks are the test's own doing. The list was left as it was.

From a registrar's send to its third acknowledgment, in ms, for the saved updates that were sent in each stretch.
Replicas were being replaced throughout.

| Delay | Fault | Saved | p50 | p99 | Most | The worst registrar's p99 |
|---|---|--:|--:|--:|--:|--:|
| 25 ms | None, in the first 35 s | 5,104 | 258 | 479 | 610 | 520 |
| | Two without power | 5,192 | 257 | 391 | 530 | 399 |
| | Two cut off | 1,571 | 278 | 499 | 546 | 531 |
| | Two that are not heard | 1,522 | 377 | 907 | 1,019 | 961 |
| | Two that hear nothing | 1,498 | 296 | 571 | 716 | 659 |
| | Two slow disks | 2,230 | 294 | 826 | 931 | 897 |
| | Two full disks | 2,202 | 287 | 757 | 884 | 805 |
| | Two clocks an hour off | 2,279 | 271 | 647 | 728 | 689 |
| | One machine gone | 12,208 | 234 | 346 | 420 | 360 |
| 75 ms | None, in the first 30 s | 3,915 | 577 | 1,042 | 1,234 | 1,093 |
| | Two without power | 3,813 | 713 | 1,047 | 1,141 | 1,058 |
| | Two cut off | 1,241 | 630 | 1,189 | 1,255 | 1,213 |

- A stretch with no fault ends with the updates that are in flight when the next fault begins. At 97828c6 and 75 ms those
  took up to 1.82 s. **So a loss of two sites at 75 ms can leave as little as 0.18 s of the 2 s.**
- The target of a p99 under 400 ms at 25 ms is **missed with no fault**, and met with two sites down. At 542f5d9 it was the
  other way round, and at 97828c6 both were met. It is **missed under each other fault of two sites** in the table, all of which were shorter.
- After all sites had been without power for 5 s, the slowest update took 7.7 s at 25 ms, and 8.4 s at 75.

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

Round 3 was begun twice. The first time, the recorder's machine was lost with its history, before any of it was judged.
Round 4 also ran local seeds at 5687807: 13 passed, and **8 failed** with 75 gaps.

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
   from the record. The cause that was then found is that such a holder dropped its grants, which cb05c7b changed, after this round.
