# The check on separate machines

One machine cannot lose power or have seven clocks. So [the independent check](../docs/promises.md) was
run against seven, again without reading the implementation. **The check found no break of P1, P2 or P3, and no
saved update lost. Every round failed some check of time**, for the reasons under "What it found".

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

C is a new cluster, with `--site-delay 75ms`. No document gives the lease time for that, so it was judged
with 1,200 ms, three times that for 25 ms. Its checks of gaps and marks are only as good as that guess.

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

The target of a p99 under 400 ms at 25 ms is met with no fault, and **missed with two sites down**.
With at most two faulty, the 2 s held at 75 ms, the largest delay tried, with 0.2 s to spare. No site was
hostile here.

## What it found

1. **A site stayed down for 8 s after its full disk was freed**, because its warden's pause between
   restarts had grown to 10 s. It then answered late and marked for 3 s. Since a66d8a3 the pause is at
   most 1 s, and round 3 had no gap. While its disk is full, a site still hardly answers.
2. **A clock that is stepped back by 0.5 s makes its replica answer marked** for a moment, and with four
   sites stepped at once, the others too. SECURITY.md asked only that clocks agree within 10 s. It now also
   says that such a step is a fault. The behaviour is unchanged,
   and so is the schedule, which therefore still fails here.
3. **Some updates in flight when all sites lost power took 21 s.** Each got nothing from five or more sites
   for the recorder's whole limit of 20 s, and an outcome within a second of its resend, in those looked at. UDP is resent every
   second, so these are presumably TCP connections that died without a reset. That points at the recorder's
   patience and not at the sites. The check was left as it is. `septet update` was not tried in this case.
4. **Four marked answers in a healthy cluster**, in 50 ms, from site 1 just after a rolling handover. Seen
   once, and not fixed.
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
