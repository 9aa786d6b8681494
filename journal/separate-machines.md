# The check on separate machines

One machine cannot lose power or have seven clocks. So [the independent check](../docs/promises.md) was
run against seven, again without reading the implementation. **The check found no break of P1, P2 or P3, and no
saved update lost. Each of the first three rounds failed some check of time**, for the reasons under "What it found".
[A rehearsal](#a-rehearsal-with-the-mended-check) followed.

## The set-up

Seven virtual machines of 4 cores (AMD EPYC), and an eighth for the recorder, set up by
[deploy.md](../docs/deploy.md), with a shell loop for systemd and DNS on port 5300. The zone has 200,000
delegations, and the sites run with `--refresh 3m`. The delay is added between sites, and not on the way to
the recorder. The network is tunnelled, with large packets. The machines' speeds may differ by a factor of
two, and a flush takes under a millisecond, which is less than on most disks.

    septet-check record --cluster cluster.json --keys K*.private --history h.jsonl --updates 300 --seed 1
    septet-lab ask --port 5300 --pid PID --size 200000 --qps 30000 --resolvers 500    # at every site

The registrars fight over eight names, so of the 300 updates a second about half are saved and half refused.
A power loss kills all processes, and drops what was not flushed.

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

## Results

| Round | Commit | Part | Updates | Answers | Safety | Late updates | Gaps | Marks when healthy | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 111c7e1 | A | 100,112 | 1,708,353 | kept | 19 | 812 | 3,450 | **Failed:** findings 1, 2, 3 |
| | | B | 31,583 | 524,491 | kept | 0 | 0 | 0 | Passed |
| | | C | 35,782 | 571,752 | kept | 22 | 0 | 0 | **Failed:** 3 |
| 2 | 3cb9fa5 | A | 100,217 | 1,707,105 | kept | 14 | 220 | 2,311 | **Failed:** 1, 2, 3, 4 |
| | | B | 27,842 | 462,987 | kept | 0 | 0 | 0 | Passed |
| | | C | 36,080 | 576,581 | kept | 29 | 0 | 0 | **Failed:** 3 |
| 3 | a66d8a3 | A | 99,963 | 1,710,003 | kept | 12 | 0 | 1,256 | **Failed:** 2, 3 |
| | | B | 28,087 | 467,309 | kept | 0 | 0 | 0 | Passed |
| | | C | 36,324 | 577,261 | kept | 34 | 0 | 0 | **Failed:** 3 |

Round 3 was begun twice. The first time, the recorder's machine was lost with its history, before any of it
was judged.

From a registrar's send to its third acknowledgment, in ms, as p50 / p99 / most, and the worst registrar's
p99. Each is of 30 to 35 s, or 3,800 to 5,300 saved updates, with rolling recovery. "Two down" includes the
moment of the power loss.

| Round | 25 ms, no fault | 25 ms, two down | 75 ms, no fault | 75 ms, two down |
|---|---|---|---|---|
| 1 | 219 / 311 / 619; 321 | 220 / 533 / 916; 685 | 570 / 1,027 / 1,316; 1,128 | 600 / 1,520 / 1,780; 1,562 |
| 2 | 225 / 377 / 596; 394 | 238 / 401 / 605; 470 | 567 / 738 / 1,181; 1,047 | 605 / 1,533 / 1,796; 1,639 |
| 3 | 204 / 244 / 632; 250 | 237 / 628 / 895; 695 | 579 / 879 / 1,139; 926 | 605 / 953 / 1,298; 1,146 |

The target of a p99 under 400 ms at 25 ms is met with no fault, and **missed with two sites down**
([burnt-turns.md](burnt-turns.md) has what was done about it).
With at most two faulty, the 2 s held at 75 ms, the largest delay tried, with 0.2 s to spare. No site was
hostile here.

## What it found

1. **A site stayed down for 8 s after its full disk was freed**, because its warden's pause between
   restarts had grown to 10 s. It then answered late and marked for 3 s. Since a66d8a3 the pause is at
   most 1 s, and round 3 had no gap. While its disk is full, a site still hardly answers.
2. **A clock that is stepped back by 0.5 s makes its replica answer marked** for a moment, and with four
   sites stepped at once, the others too. SECURITY.md asked only that clocks agree within 10 s. It now also
   says that such a step is a fault. The behaviour is unchanged,
   and so is the schedule, which therefore still fails here. Since then [no timer runs on the wall clock](clocks.md).
3. **Some updates in flight when all sites lost power took 21 s.** Each got nothing from five or more sites
   for the recorder's whole limit of 20 s, and an outcome within a second of its resend, in those looked at. UDP is resent every
   second, so these are presumably TCP connections that died without a reset. That points at the recorder's
   patience and not at the sites. The check was left as it is. `septet update` was not tried in this case.
   *Confirmed, and mended in the recorder, in the rehearsal below.*
4. **Four marked answers in a healthy cluster**, in 50 ms, from site 1 just after a rolling handover. Seen
   once. A likely cause has [since been removed](bounded-waits.md).
5. **`septet-lab ask` counted 264 and 313 wrong answers**, in rounds 1 and 2, at site 5, in the 20 s in which
   its replica came back after the full disk. It counted none anywhere else, and none in round 3. The recorder
   saw no wrong answer there. They may be late replies to queries that had waited in the warden's socket,
   under an id that was by then in use again. *That is not confirmed:* the lines that give their kind were
   not kept, and three tries with a paused replica gave none. One socket does not reuse an id so soon, but a
   new run of `ask` starts its ids again, and about 2% of its 500 ports were the last run's. Of some 15,000
   queries in a full socket buffer, that would be about the number seen. A pause within one run would not show it.
   Since [confirmed](late-replies.md): the answers were right, and the tool is mended.

To tell the causes apart, A was judged a second time with the small step listed as `impaired` and, in rounds
1 and 2, the full disk's window 9 s longer. No gap was left, and no mark but those of finding 4. The table has the first verdicts.

## A rehearsal with the mended check

The recorder now [probes its TCP connections](independent-check.md#what-the-check-got-wrong), the rule for
names that are not changing is stricter, and there are more checks of safety. The schedule, load and seed are
the same, on eight other machines of the same kind. Where two sites lose power or get a slow disk, the second
now follows the first by 0.2 to 0.4 s. The code was still being mended, so this is not the final check.

| Commit | Part | Updates | Answers | Safety | Late updates | Gaps | Marks when healthy | Verdict |
|---|---|---|---|---|---|---|---|---|
| 5687807 | A | 100,410 | 1,706,351 | kept | 0 | 0 | 1,168 | **Failed:** finding 2 |
| 5687807 | B, in short | 24,060 | 397,321 | kept | 0 | 3 | 0 | **Failed:** 6 |
| 4134ebe | C | 36,344 | 578,711 | kept | 0 | 0 | 0 | Passed |
| 7af35df | A | 100,219 | 1,716,959 | kept | 0 | 5 | 0 | **Failed:** 6 |

In B the machine stayed: it lost power, and 50 s later its folder was deleted and the runbook followed.

The time to save an update, in ms, as p50 / p99 / most:

| Commit | Delay | No fault | Two down | Two cut off | Two that hear nothing | Two slow disks |
|---|---|---|---|---|---|---|
| 5687807 | 25 ms | 211 / 272 / 808 | 248 / 577 / 769 | 243 / 775 / 856 | 323 / 931 / 1,032 | 385 / 1,008 / 1,084 |
| 4134ebe | 75 ms | 571 / 1,043 / 1,317 | 614 / 989 / 1,277 | 600 / 989 / 1,133 | | |
| 7af35df | 25 ms | 211 / 288 / 568 | 267 / 742 / 959 | 223 / 567 / 659 | 237 / 759 / 846 | 248 / 1,105 / 1,245 |

- **Finding 3 was the recorder's.** In A, 221 tries over TCP that were open when all sites lost power ended
  at the first probe, after 1.0 s, and no update was late. The slowest update then took 6.8 s, of which the
  sites were off for 5.
- **Finding 2 stood at 5687807.** Judged again with the small step listed as `impaired`, A had no mark left.
  The table has the first verdict. At 7af35df, whose timers do not follow the wall clock, the step left no mark.
- Findings 1, 4 and 5 did not recur in either run of A.

6. **The recorder itself was held up, from its 59th second.** In B one question about a name that was not changing
   took 0.74 s at three sites, and in the second A one took 0.64 s at five. In B nearly every such question was late for
   some seconds, and by the same millisecond at all sites. So since d8a001f the recorder notes its own lag, and in A
   that was up to 0.31 s at a time, at that very moment. It also lagged later, so the times above may be too long.
   The cause is its own ports. The machine has only 16,384 for clients, and each TCP connection keeps one for 60 s after
   its end. In 70 s of the same load with no fault, the recorder lagged 26 times, for up to 0.76 s, all from second 56 on.
   With `net.ipv4.tcp_max_tw_buckets=4096` on its machine it never did. That changes nothing that the sites are sent, and
   is now part of the set-up. A and B have not been run with it.

Seeds 8 and 13 of [the local check](independent-check.md#the-final-code) were also run at 5687807, one after the other on 8 cores,
to try the new checks under attack. Those found nothing. Seed 13 passed, and **seed 8 failed** with 75 gaps: the seven
shown were proofs that took 0.62 to 0.74 s.
