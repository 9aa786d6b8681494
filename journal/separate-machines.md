# The check on separate machines

One machine cannot lose power or have seven clocks. So [the independent check](../docs/promises.md) was
run against seven, again without reading the implementation. **At 97828c6 all three parts passed.** No round
has found a break of P1, P2 or P3, or a saved update lost. Each [earlier round](#earlier-rounds) failed some check of time.

## Results

Commit 97828c6, each part once, by [the schedule](#the-schedule) below. No site was hostile.

| Part | Updates | Saved | Answers | Slowest update with at most f faulty | Slowest answer | Violations | Verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| A: 25 ms, twelve faults | 100,198 | 49,675 | 1,719,937 | 0.99 s | 508 ms | 0 | Passed |
| B: a machine is replaced | 29,718 | 14,805 | 490,489 | 0.56 s | 404 ms | 0 | Passed |
| C: 75 ms, three faults | 36,337 | 15,988 | 582,070 | 1.82 s | 914 ms | 0 | Passed |

In B the machine was destroyed, and the site on its successor was in force 74 s later. The sites' own load met no wrong
answer, and no replica panicked. The recorder lagged once, for 56 ms, in C.

From a registrar's send to its third acknowledgment, in ms, for the saved updates that were sent in each stretch.
Replicas were being replaced throughout.

| Delay | Fault | Saved | p50 | p99 | Most | The worst registrar's p99 |
|---|---|--:|--:|--:|--:|--:|
| 25 ms | None, in the first 35 s | 5,234 | 217 | 350 | 652 | 503 |
| | Two without power | 5,297 | 226 | 379 | 622 | 481 |
| | Two cut off | 1,477 | 280 | 501 | 611 | 543 |
| | Two that are not heard | 1,547 | 232 | 644 | 759 | 714 |
| | Two that hear nothing | 1,448 | 264 | 710 | 804 | 753 |
| | Two slow disks | 2,255 | 229 | 804 | 991 | 919 |
| | Two full disks | 2,306 | 240 | 650 | 806 | 718 |
| | Two clocks an hour off | 2,155 | 246 | 537 | 668 | 620 |
| | One machine gone | 11,091 | 210 | 336 | 453 | 349 |
| 75 ms | None, in the first 30 s | 3,979 | 562 | 1,572 | 1,819 | 1,701 |
| | Two without power | 3,925 | 601 | 1,279 | 1,487 | 1,338 |
| | Two cut off | 1,405 | 612 | 1,041 | 1,142 | 1,083 |

- A stretch with no fault ends with the updates that are in flight when the next fault begins. At 75 ms those are its whole
  tail: before its last second no update took over 832 ms. **So a loss of two sites at 75 ms leaves only 0.18 s of the 2 s.**
- The target of a p99 under 400 ms at 25 ms is met with no fault and with two sites down. It is **missed under each other
  fault of two sites** in the table, all of which were shorter.
- After all sites had been without power for 5 s, the slowest update took 7.3 s at 25 ms, and 7.9 s at 75.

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
