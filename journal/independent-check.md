# The independent check

The developers' tests share the developers' reading of the promises. `crates/check` was written from
the promises and the documents, without reading the implementation. [docs/promises.md](../docs/promises.md)
says what it checks. This page has its results, its choices, and what it got wrong.

**With fences on, no run has broken P1, P2 or P3. At cb05c7b two runs failed on time:** one of nine local runs, for 7 answers
that took over the 600 ms allowed, and one of the three parts [on separate machines](separate-machines.md), for 242 marked answers
in a healthy cluster and 5 that took 2 s. No update was late. **None of the last four commits that were checked passed every run.**

## The final code

Commit cb05c7b, checked by someone who had written none of it and did not read it. Each run was made once, alone on a
virtual machine of 8 cores, and no limit was changed. Three ran at a time, beside parts B and C on separate machines, and the machines
may share hosts. A *gap* is an answer that came too late, [timed by the kernel's stamps](#timed-by-the-kernels-stamps).
*Stolen* is the share of the processors' time that the host gave to others.

| Seed | 3 | 4 | 8 | 13 | 24 | 31 | 32 | 33 | 41 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Updates, each with an outcome | 8,749 | 8,618 | 3,311 | 8,874 | 3,281 | 7,699 | 4,852 | 6,181 | 17,316 |
| Saved; the rest were refused | 6,294 | 5,518 | 1,849 | 5,650 | 1,758 | 4,215 | 2,791 | 3,322 | 9,091 |
| Slowest with at most f faulty, ms | 568 | 789 | 829 | 766 | 747 | 662 | 991 | 1,036 | 777 |
| Honest answers validated | 284,569 | 267,778 | 83,006 | 313,648 | 83,996 | 195,194 | 129,436 | 119,393 | 402,985 |
| Tests of freshness | 311,483 | 299,214 | 84,029 | 348,030 | 83,283 | 194,275 | 125,876 | 130,053 | 440,124 |
| Slowest answer of a replica that was up, with the recorder's own time, ms | 495 | 478 | 504 | 500 | 515 | 526 | 1,516 | 730 | 516 |
| The recorder's longest lag, ms | 70 | 59 | 158 | under 50 | 190 | under 50 | 591 | 160 | 143 |
| Stolen, mean | 3% | 6% | 7% | 1% | 0% | 1% | 13% | 16% | 17% |
| Gaps, by stamps | 0 | 0 | 0 | 0 | 0 | 0 | **7** | 0 | 0 |
| Gaps, with the recorder's own time | 0 | 0 | 0 | 0 | 0 | 0 | **674** | **84** | 0 |
| Any other violation | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Result | Passed | Passed | Passed | Passed | Passed | Passed | **Failed** | Passed | Passed |

Each is `septet-check run --dir DIR` with:

    --seed 3 -- --refresh 40s
    --seed 4 -- --refresh off --delay-ms 25
    --seed 8 --guard --kinds recover,kill-all,flicker,isolate,outage \
        --hostile 1=equivocate,bad-shares,slow-fence,replay \
        --hostile 2=equivocate,bad-dealing,bad-chunks,false-lease,forge-referral -- --refresh 40s --delay-ms 25
    --seed 13 --guard -- --refresh 40s --delay-ms 25
    --seed 24, and the rest as for 8
    --seed 31 --guard --hostile 3=withhold,revoke --hostile 6=withhold,revoke,frame -- --refresh 40s --delay-ms 25
    --seed 32 --guard --kinds recover,kill-all,flicker,isolate,outage,split \
        --hostile 4=flood,withhold --hostile 7=flood,revoke,spoil-sockets -- --refresh 40s --delay-ms 25
    --seed 33 --guard --updates 100 --kinds recover,kill-all,wipe,roll-back,one-way,stop \
        --hostile 2=revoke,garble,false-ack --hostile 5=withhold,slow-fence,false-time -- --refresh 20s --delay-ms 25
    --seed 41 --guard --updates 150 --kinds flicker,outage,split,isolate,relay,kill-all,recover,wipe,roll-back \
        -- --refresh 20s --delay-ms 25

Beside two hostile sites the schedule wipes and rolls back no disk, so only seeds 3, 4, 13 and 41 met those faults.
Seeds 31 to 33 and 41 were chosen before they had any result.

**In seed 32** the gaps were at replicas 1 and 6, about a second after three paused sites woke with 400 updates waiting, beside two flooders.
The three that the report lists took 702 to 781 ms by stamps. Only 1 to 2% was stolen then, but up to 116 threads were ready for 8 cores,
and the recorder lagged by 591 and 337 ms. So it was the run's own work that filled the machine. Also, 37 single questions
got SERVFAIL or nothing, which the check counts and allows.

**Seed 33 passes only by stamps.** The earlier timing would have failed it, for 84 answers of up to 730 ms while the recorder lagged by 77 to 160 ms.

**Seed 24's pass does not show that it is mended.** It failed twice at 0e4d0d8, at the same kind of moment as seed 32 here.
This time next to nothing was stolen from its machine.

**Beside [the Larkspur run](larkspur.md) of cb05c7b the check passed**, on 32 cores, judged with `--hostile 6,7` and no list of
faults. One recorder ran from the start of the load for 1,050 s (seed 1), and a second from second 1,045 to 1,190 (seed 2), so the load's
last 10 s are not in the record. They sent 11,951 updates, of which 10,104 were saved and the rest refused, and validated 304,640 honest
answers. The slowest update took 446 ms. There was no violation, no gap by either count, and neither recorder lagged.

## Timed by the kernel's stamps

After [the failures at 0e4d0d8](#0e4d0d8) the check was changed, so that a server is not charged for the recorder's own delays
([mistake 6](#what-the-check-got-wrong), 1467414). Someone who had not written the change, nor read the implementation, reviewed it.

**The verdict: it is sound, and holds a server to the same promise as strictly.**

- The old timing was wrong: it counted time before the question had left, and after the reply had arrived. That does not show
  that any earlier gap was the recorder's, and **every earlier failure stands**.
- Nothing between a send and the arrival of its reply is taken off, be it a resend, a late accept or a reply in pieces.
  A missing stamp or a step of the clock makes a wait longer, never shorter.
- Limits, load, seeds, the schedule of faults, the windows in which a site is excused, and all other checks are unchanged.
- As a control, seed 8 at 0e4d0d8 was judged without its list of faults, so that paused and killed replicas counted as up.
  Both counts found the same 14,334 gaps.

It does pass runs that the old timing failed: the recorder no longer uses up part of the 200 ms allowed for the way there and back.
And while the recorder is held up it asks nothing, not even over TCP after a truncated reply, so a server's stall in
just those moments is not seen. The old timing failed such a moment whether or not the server had stalled. So the report keeps both counts.

## The three commits before it

They were checked in the same way. Unless stated, the recorder's own time was counted. A pass after a failure may be chance:
seed 24 passed at 542f5d9, and failed before and after.

### 0e4d0d8

The nine seeds were run twice, once with each timing.

| Seed | 3 | 4 | 8 | 13 | 24 | 31 | 32 | 33 | 41 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **First set.** Slowest update with at most f faulty, ms | 698 | 748 | 702 | 909 | 836 | 815 | 1,265 | 1,202 | 822 |
| Slowest answer of a replica that was up, ms | 520 | 586 | 518 | 509 | 858 | 548 | 563 | 516 | 528 |
| Stolen, mean | 22% | 24% | 20% | 20% | 23% | 20% | 14% | 13% | 14% |
| Gaps; there was no other violation | 0 | 0 | 0 | 0 | **95** | 0 | 0 | 0 | 0 |
| **Second set.** Slowest update, ms | 673 | 725 | 1,046 | 790 | 583 | 581 | 1,231 | 1,017 | 945 |
| Slowest answer, by stamps, ms | 496 | 508 | 516 | 506 | 625 | 527 | 568 | 494 | 511 |
| Stolen, mean | 16% | 9% | 12% | 15% | 10% | 23% | 25% | 21% | 15% |
| Gaps, by stamps; there was no other violation | 0 | 0 | 0 | 0 | **5** | 0 | 0 | 0 | 0 |
| Gaps, with the recorder's own time | 0 | 0 | 0 | 0 | **105** | 0 | 0 | 0 | 0 |
| Result, both times | Passed | Passed | Passed | Passed | **Failed** | Passed | Passed | Passed | Passed |

Both failures were at replica 4, 1.2 to 1.8 s after four paused sites woke with 400 updates waiting. The first time, the recorder lagged by
60, 237, 223 and 215 ms in those waits, and 35 to 37% was stolen. The second time, four proofs and one SOA took 601 to 625 ms by stamps,
47 to 74 threads were ready, 19 to 43% was stolen, and the recorder lagged by 524 and 222 ms.

Beside [its Larkspur run](larkspur.md) the check passed, from second 0 to 1,189, with 11,951 updates and 304,450 honest answers.
The slowest update took 635 ms.

### 542f5d9

| Seed | 3 | 4 | 8 | 13 | 24 | 31 | 32 | 33 | 41 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Updates, each with an outcome | 8,753 | 8,622 | 3,305 | 8,881 | 3,288 | 7,709 | 5,000 | 6,330 | 17,308 |
| Slowest with at most f faulty, ms | 627 | 766 | 641 | 781 | 741 | 499 | 1,096 | 823 | 782 |
| Slowest answer of a replica that was up, ms | 502 | 518 | 508 | 517 | 513 | 640 | 676 | 570 | 509 |
| The recorder's longest lag, ms | 55 | under 50 | under 50 | 98 | 228 | 129 | 264 | 325 | 66 |
| Stolen, mean | 6% | 11% | 6% | 5% | 11% | 3% | 11% | 22% | 7% |
| Gaps; there was no other violation | 0 | 0 | 0 | 0 | 0 | **5** | **3** | 0 | 0 |
| Result | Passed | Passed | Passed | Passed | Passed | **Failed** | **Failed** | Passed | Passed |

| Seed | What was late | When | The recorder's lags in that wait | Ready threads; stolen |
|---|---|---|---|---|
| 31 | 5 proofs at replica 2: up to 640 ms | 3.1 s after a killed site came back, as site 2's new incarnation came into force | 59 ms | 40; 2% |
| 32 | 3 proofs at replica 1: up to 676 ms | 1.9 s after a site's short pauses ended, beside two flooders | 81, 107, 263 and 212 ms | 49; 24% |

Stolen time does not explain the first. By the logs' times, the new incarnation held its first queries for the whole 500 ms, and then marked them.
Under `flood`, an honest site's log was now under 30 KB after two minutes.

### 97828c6

| Seed | 3 | 4 | 8 | 13 | 24 | 31 | 32 | 33 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Updates, each with an outcome | 8,765 | 8,623 | 3,332 | 8,897 | 3,285 | 7,716 | 7,753 | 6,166 |
| Saved; the rest were refused | 6,448 | 5,466 | 1,870 | 5,385 | 1,706 | 4,204 | 4,252 | 3,279 |
| Slowest with at most f faulty, ms | 571 | 754 | 598 | 788 | 781 | 528 | 1,300 | 1,132 |
| Honest answers validated | 287,001 | 266,968 | 83,553 | 308,988 | 83,375 | 195,439 | 205,354 | 119,193 |
| Tests of freshness | 314,228 | 296,544 | 86,998 | 342,762 | 83,772 | 194,015 | 207,876 | 130,935 |
| Slowest answer of a replica that was up, ms | 501 | 507 | 513 | 507 | 617 | 622 | 632 | 511 |
| The recorder's longest lag, ms | 61 | 95 | under 50 | 145 | 236 | 114 | 359 | 72 |
| Stolen, mean | 2% | 14% | 3% | 15% | 11% | 10% | 17% | 5% |
| Gaps | 0 | 0 | 0 | 0 | **1** | **2** | **14** | 0 |
| Any other violation | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Result | Passed | Passed | Passed | Passed | **Failed** | **Failed** | **Failed** | Passed |

**The three failures are alike.** Each came within 4 s of the end of a fault that, with the two hostile sites, had
stopped the updates. The limit is then 600 ms even for a name that is changing, and a replica may hold a query for 500.

| Seed | What was late | When | The recorder's lags in that wait | Ready threads; stolen |
|---|---|---|---|---|
| 24 | A hot name at replica 4: 617 ms | 0.6 s after four paused sites woke, with 400 updates and a resharing waiting | 61 and 236 ms | 44; 16% |
| 31 | Proofs at replicas 5 and 7: 622 and 604 ms | 2.9 s after an isolation ended, during a handover | 52 and 50 ms | 34; 25% |
| 32 | 14 proofs at replicas 2 and 6: up to 632 ms | 3.7 s after a split healed, as an epoch ended | 75, 175 and 145 ms | 45; 27% |

So the likely cause is a whole wait of 500 ms on a machine that was short of processor time, partly through the replicas' own
backlog. The record cannot say whether a reply left late or was read late, and a lag excuses nothing.
[bounded-waits.md](bounded-waits.md) has what was done about it.

Two things showed in the sites' logs, and broke no check:

- Under `flood`, honest sites wrote 3.5 to 3.9 MB of warnings in three minutes. The log turns over at 8 MiB, so a flooder
  could have pushed the evidence out of it.
- In seed 32 honest site 3 lost its turns for about a minute, while hostile site 7 kept its own. So did site 2 after the split.

**Beside [the Larkspur run](larkspur.md) of 97828c6 the check passed**, on 32 cores, judged with `--hostile 6,7` and no list of
faults. The recorder sent 10 updates and 20 questions a second from the start of the load for 1,050 s (seed 1), and a second
one went on from second 1,045 to 1,190 (seed 2). The last 10 s were left for the audit. Together they sent 11,950 updates, of which
10,088 were saved and the rest refused, and validated 304,435 honest answers. The slowest update took 425 ms. There was no
violation, and neither recorder lagged.

## Choices

**Values that name their writer, and a receipt in every update.** A general search for a linear order
needs no special load, but its cost can explode after an outage, which leaves 400 updates in flight
together. And P2 is not linearizability: an update that is not yet saved may show at one replica before
another. With unique values the order of a hot name is a graph that must have no circle. A receipt
shows, after a hot value is long overwritten, whether its update took effect.

**Raw replies in the history.** The recorder judges nothing, so a history can be judged again by a
corrected judge. That costs about 0.3 MB a second.

**Fixed before the first run:** the promises of time fail a run, but not the tests of `./test`; a site is
correct 5 s after its fault ends; a gap is one lease time and 200 ms; SERVFAIL is due in 15 s.

## Earlier runs

Seven sites and 50 updates a second unless stated. A seed fixes the faults and the clients' choices, not the timing.
None broke P1, P2 or P3, apart from the control and the check's own mistake 1.

**During development**, on one shared and heavily overloaded 32-core machine:

| Commit | Load average | Passed | Failed |
|---|---|---|---|
| 6b459a8 | 34 to 57 | | Seeds 1 and 2, by mistake 1 |
| 345d368 | 44 to 101 | | 3: 1,075 gaps, 14 marks when healthy. 4: 1,005 gaps, 221 updates late, up to 6.0 s. 6 (two that replay, forge and falsely acknowledge): 59 gaps. The control, `--no-fences`, as it must: 4,308 stale answers |
| 5d1702a | 84 to 96 | | 7 (guard, refresh): 976 gaps |
| 088ca14 | 66 to 110 | 10 (a slow, censoring leader); 11 (four sites) | 8: 3,442 gaps. 9 (300 a second, signatures of 2 min): 427 gaps, 15 by mistake 2 |
| 4ae597e | 87 to 114 | 12 (kills and disks) | 11 (kills and pauses): 1,046 gaps |
| 36cfc70 | 126 to 190 | 6 | 3: 577 gaps. 4: 1,842 gaps, 665 marks, 284 updates late, up to 7.6 s. 8: 1,058 gaps |
| e3c3859 | 72 to 131 | 4 | 3: 2,191 gaps. 8: 3,568 gaps |
| not noted | 200; 110 | | 4: 321 gaps. 8: 92 gaps |
| a66d8a3 | 12 to 35 | 3; 4 | 8: 28 gaps, up to 0.76 s. 13: 3 gaps, up to 0.603 s. All were proofs |

The short run of the tests passed at 088ca14, where it reported 5 gaps, and at e3c3859.

A record beside the Larkspur run of 3cb9fa5 passed, with 10,500 updates and 267,985 honest answers. It began at about the load's
8th second, and so **missed the update that took 2.4 s**, which broke P5.

**While [the waits were being bounded](bounded-waits.md)**, on 8-core virtual machines, mostly two runs to a machine. These
were that developer's runs. A commit with "about" was built from a working tree close to it.

| Commit | Passed | Failed |
|---|---|---|
| 5687807 | 13; eight recoveries beside stopped sites | 8, twice: 49 and 222 gaps. No faults, `--refresh 20s`, 300 a second, sharing its machine: 1,190 gaps, 895 marks |
| about ee76d9c | 8; 13; 148 handovers at 150 a second | The same without faults, on that machine: 450 gaps, 237 marks |
| about 6fa41bc | 3; 8; 13 | 4: 52 gaps, in the backlog after an outage |
| 154d42a | 3; 4; 8; 13 | [Stepped clocks](clocks.md), just before it: 970 gaps, 39 updates late, and 5,351 marks by a list of faults that was 11 s off |
| about 1d282ed | 4; 8; 13; 21 (pauses and partitions) | Stepped clocks: 869 gaps, 3 updates late. The recorder was short of ports |
| 20d4cce | Stepped clocks, with ports enough | |
| about cf36011 | 4; 8; 13; 22 (two hostile); 57 handovers at 300 a second, alone | 24: 1 gap, of 625 ms, after an outage, with a lag of 0.15 s. 3: 992 gaps, up to 1.2 s, after a split healed, with a lag of 0.66 s |

One more run with stepped clocks recorded nothing, as two of its sites were never started.

## What it found

1. **Updates stopped with only two sites down** (seed 4, twice). Site 2 woke from a pause and
   never again heard sites 1, 4 and 7, although site 1 heard it. When 5 and 6 were killed, nothing was saved until
   they came back. Since a6ca67d a silent link is remade.
2. **A replica that lost its quorum held queries for 1 to 1.2 s**, where the lease is 400 ms.
3. **After a partition healed or sites came back, even names that were not changing waited**, for up to 1.7 s.
4. Under `--no-restart` a warden restarted a killed candidate. If that was the only process left, it held each query for 1.2 s.
5. One serial can have several sealed roots. That is by design, but the glossary suggested otherwise.
6. **Proofs took up to 0.76 s** while three sites were faulty. Each was asked over UDP and then TCP, and could wait twice.
7. **A warden's restart of its replica leaves a gap at a site that nobody touched** (seed 32 on 4 cores, the code of 3a60570). Site 6 began its turn
   during an outage. 20 s after its ticket, and 0.3 s after the outage ended, its warden restarted the old replica, and the site gave only SERVFAIL for 1.2 s.

Findings 2 to 4 have not been seen since a66d8a3, and [bounded-waits.md](bounded-waits.md) is about 6.

## What the check got wrong

1. It required one sealed root for each serial. The root also covers the books, which a refused update
   changes. It now climbs a proof to the hash of the zone alone and requires one of those for each
   serial, and also one seal for each height.
2. It took an old receipt for a name that is not changing. But its NSEC3 changes when a new name lands
   next to it. Judging seven histories again removed 15 of 8,030 gaps, and changed no verdict.
3. A kill missed the second process of a site in mid-recovery, which went on answering while the site
   was listed as down. Kills and pauses now hit both (but see finding 4 above).

The three changes were reviewed independently for the runs of a66d8a3. The first still allows one content for
each serial, and the third is stricter. The second is looser than it need be: it knows only the recording's own
names, so in a large zone it excuses a name whose true neighbour has not changed. That did not matter in those
runs. A separate count by the old rule found no further gap in any of the five.

Since 1cf70a2 the chain also holds both ends of every signed NSEC3 in the record. The audit reads the NSEC3 of
each receipt, so the true neighbour is always among them. A name that the recording did not make never counts
as changing, so the rule excuses nothing that the last one did not.

4. **The recorder waited 20 s on TCP connections that had died without a reset**
   ([separate-machines.md](separate-machines.md), finding 3). No server can mend that. Sending again after a
   second, as over UDP, would have been simplest, but would hide a server that drops an update on a live
   connection. So since 1cf70a2 the kernel probes the connection, and the recorder sends again only when it
   is dead. No limit of the judge changed.
5. A replica that closed each connection without a reply escaped the 15 s for SERVFAIL, since each try was
   timed alone. A silence is now timed across the tries.

84a550e added checks of each refusal's ground and code, of the owner in updates without a prerequisite, of the
seals' times, and that no honest replica's unmarked answer is behind another's earlier one. They use the same
load, so an old history can be judged by them.

6. **It charged a server for the recorder's own delays.** A wait began before the round's sockets were even made, and ended when the
   recorder got round to reading. At 0e4d0d8 seed 24 had 95 gaps of up to 858 ms while the recorder lagged by 60, 237, 223 and 215 ms,
   and the record could not say whose time that was. Taking the lags off would have been simplest, but a starved machine holds up
   the replicas at the same moments. So each leg is now timed from just before its send or connect to the kernel's stamp on the reply,
   and only the rest is taken off, only from the wait for an answer. No limit, load or schedule changed, and the report gives both counts.
   Two delays of the recorder's still count against the server. One is between the connect and the write, where a late accept could hide (see 8).
   The other is a late read over TCP beyond loopback, where the last segment may have overtaken a lost one.
   Old histories have no stamps and are judged as before, so **the runs that failed stay failed**, and whose delay it was stays unknown.
7. **It listed a site as down that was running.** In seed 32 on 4 cores, three sites were paused for 27 s. After 20 s site 5's warden
   replaced its paused replica, as [recovery.md](../docs/recovery.md) says it does. Five sites then reached each other, and the check
   blamed 4 unmarked answers, all given after that. Pausing the warden too, or each new process, would have made the list true, but would have spared the
   cluster a restart in mid-outage, which it must bear. So nothing that is done to the sites has changed. The list now says when
   another replica was seen to run, and from then on that site is not counted among the gone. It is faulty as before, for every other check.
   With the time from the site's log, that history has no such violation in 8,295 answers (of 11,100 before), and keeps its 12 gaps.
8. **It kept a question waiting on an open connection, and charged the server.** After a connect the recorder waited for its runtime's next turn
   before it wrote. Two runs of seed 32, on 4 and 5 cores of a busy machine, timed that for 38,807 questions. For all but 3 the handshake was complete when
   `connect` returned. Even so about 1,770 then waited for over 100 ms, and up to 414 ms. Of the 7 answers that came too late, all went over TCP and
   had waited 143 to 387 ms in this way. Without that, 6 took at most 539 ms, and one still 626 ms.
   Taking the wait off would be unsound, since a server may be late with its accept in the same moments. So the recorder now writes in the same turn as it
   connects, and **nothing more is taken off**. A thread that is preempted between the two calls still counts against the server.
   A server now meets a connection that is open but silent less often, which was never part of the load.

Before 7 and 8 were mended, seed 32 ran five times on 4 to 6 cores, at 3a60570. One run passed. One had 400 late updates, and three had 1, 12 and 72 gaps.
The 1 and the 12 were of 7 questions, and by the seed each matches one that goes over TCP, as one in ten does. The other 65 of the 72 are finding 7.
No history says what a server would have done with an earlier question, so **these runs stay failed**, as does seed 32 of cb05c7b.
Afterwards it ran once on 4 cores and once on 5, with the same product. Both passed, each with a paused replica replaced, and with 407 and 3 gaps
if the recorder's own time counted. That does not show that finding 7 is mended: in the first, site 6 was restarted again, and merely came back in time.

Changes 7 and 8 were reviewed independently. The old check was wrong in both, and no limit, rate, schedule or seed changed. Each left a hole:

- **7 believed any number in `replica.pid`**, even of a process that had ended, so unmarked answers without a quorum could have passed. The process must now exist.
  The 4 answers came 1.3 s or more after site 5 ran again, and its log shows five sites in reach. The rest of such a pause is rightly not judged for marks or
  SERVFAIL (3,230 tries of 4,924), so a pause with a replacement in its first 16 s cannot show a late SERVFAIL.
- **8 still charges a late accept, a lost SYN and a full listen queue, but runs hardly ever leave a connection silent now**, which they had done by accident.
  `a_silent_connection_holds_up_no_other_and_is_answered_afterwards` does it on purpose, at every replica and a guard, before and within a question.
  It has no faults and asserts no speed: how soon such a connection is answered during a fault is not checked.
