# The independent check

Tests that are written with the code share its reading of the promises. `crates/check` was written from the promises and
the documents, without reading the implementation. [the-check-in-full](the-check-in-full.md) says what it checks. This page has
its runs on one machine, and [another](separate-machines.md) those on seven.

**With fences on, no run has lost a saved update, or broken P1 or P3. Six runs broke P2**, while [two NSEC3 records were allowed to trail](#short-leases-and-unsealed-versions).
Earlier, at f29949c, every run passed: nine here, three on separate machines, and one beside Larkspur.
It was the first commit to do so. But each run was made once, and three of the nine pass only because the recorder's own delays are no longer counted.

A *gap* is an answer that came too late: as a rule, after 600 ms. A *mark* is an answer that says it may be out of date, which a healthy
cluster must not give. An update is *late* after 2 s. A *lag* is a time for which the recorder itself was held up, and excuses nothing.

## Commit cc62793

The same eight kinds of run as [below](#commit-bc3e640), on new seeds, each made once, and alone on a virtual machine of 8 cores. Whoever made them had written none of Septet.
**Five passed, and three failed on time.** None had a wrong answer, or a lost or late update.

| Seed | Faults | Updates | Slowest, ms | Longest lag, ms | Result |
|--:|---|--:|--:|--:|---|
| 8423000 | disasters | 9,789 | 96 | 219 | **Failed**: 3 gaps |
| 8423001 | disasters | 9,858 | 117 | 201 | **Failed**: 1 gap |
| 8423002 | all | 8,466 | 324 | 178 | Passed |
| 8423003 | all, 25 ms | 8,737 | 447 | 352 | Passed |
| 8423004 | liars | 3,284 | 342 | 84 | Passed |
| 8423005 | flooders | 4,547 | 1,227 | 947 | **Failed**: 21 marks |
| 8423006 | grinders | 7,324 | 535 | 127 | Passed |
| 8423007 | 150 updates a second, 25 ms | 17,488 | 436 | 208 | Passed |

Both causes are open.

- **A site whose turn came while its disk was full lost a few queries**, in the same way in both runs. Its warden restarted the old replica for a candidate that had no room, and the candidate ended 0.2 s later.
  Questions from the 10 ms around that end were answered after 1.001 s, which is when the recorder asks again. Those just before and after were answered at once.
  Such a restart is meant to drop no query. By the logs, the queries were lost with the candidate, but that was not shown by a test.
- **Honest sites and the guard marked answers beside two flooders.** Those that the report lists came 5.0 to 5.4 s after four sites had been started again from a stop of 27 s, and just after a handover.
  The machine was short of cores: its load average ended at 32, and with the recorder's own time there were 329 gaps. That suggests the cause, and does not prove it.

The check itself is the same as at b6dc536. [promises-and-tests.md](promises-and-tests.md) lists the newer promises, nearly all of which it does not judge.

## Commit b6dc536

The same eight kinds of run as [below](#commit-bc3e640), on new seeds, each made once. **Seven passed.** None had a wrong answer, a lost or late update, or a gap.

| Seed | Faults | Updates | Slowest, ms | Result |
|--:|---|--:|--:|---|
| 8346800 | disasters | 11,148 | 622 | Passed |
| 8346801 | disasters | 10,182 | 77 | Passed |
| 8346802 | all | 8,785 | 371 | Passed |
| 8346803 | all, 25 ms | 8,816 | 509 | Passed |
| 8346804 | liars | 3,259 | 335 | Passed |
| 8346805 | flooders | 5,990 | 557 | Passed |
| 8346806 | grinders | 9,542 | 528 | **Failed**: two marked proofs |
| 8346807 | 150 updates a second, 25 ms | 17,641 | 513 | Passed |

Both proofs were marked 220 ms after they were asked for, as was the one of seed 8329445. [A successor could have too short a limit](no-marks.md#proofs-that-were-marked-after-220-ms), which is since mended.

## Commit bc3e640

Eight runs on new seeds, each made once, four at a time on 8 cores each, beside other work. **Five passed, and three failed on time.** None had a wrong answer or
lost an update, and no update was late.

| Seed | Faults | Updates | Slowest, ms | Result |
|--:|---|--:|--:|---|
| 8329440 | disasters | 10,116 | 173 | **Failed**: 2,324 gaps. A site answered SERVFAIL for the 23 s that its disk was full |
| 8329441 | disasters | 9,716 | 148 | Passed |
| 8329442 | all | 8,875 | 330 | **Failed**: 3 gaps, at least two of them at the guard as two sites went deaf. Not diagnosed |
| 8329443 | all, 25 ms | 8,870 | 392 | Passed |
| 8329444 | liars | 3,279 | 334 | Passed |
| 8329445 | flooders | 4,919 | 604 | **Failed**: one marked proof. Not diagnosed |
| 8329446 | grinders | 12,835 | 725 | Passed |
| 8329447 | 150 updates a second, 25 ms | 17,767 | 438 | Passed |

In the first, the disk filled during a handover. By the log and the code, a restarted candidate had the sockets, and failed to write a newer version from its
predecessor's folder before it had published its own. Since 0567ea9 it answers marked from its own. That fix has no test, and the fault depends on a race, so the runs below do not confirm it.

## Short leases and unsealed versions

Checked by someone who had written none of Septet, and who read its code only to explain a failure. Each run was made once for its commit, on 6 cores of a 32-core machine
whose **load average was 69 to 239**. Not all other work kept off those cores, and seeds 201 and 202 shared them. So the wrong answers count in full,
but these runs cannot show that the promises of time hold. *Stale* is an unmarked answer with an NSEC3 record that denies a saved name.
A *wait* is an answer for a changing name that took over 600 ms.

| Commit | Seed | Faults | Load | Cores busy | Longest lag, ms | Updates | Slowest, ms | Stale | Late | Gaps | Waits | Marks | Result |
|---|--:|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| about 82b003a | 201 | all | 69 to 239 | 92% | 961 | 9,337 | 1,775 | 0 | 0 | 27 | | 0 | Failed |
| | 202 | disasters | 69 to 239 | 93% | 1,952 | 9,652 | 2,865 | **5** | 83 | 187 | | 438 | Failed |
| | 203 | liars | 103 to 124 | 93% | 1,052 | 3,289 | 1,119 | **72 and 69** | 0 | 0 | 0 | 224 | Failed |
| | 204 | disasters | 73 to 143 | 82% | 1,123 | 9,741 | 559 | **2** | 0 | 39 | 0 | 0 | Failed |
| | 205 | all, 25 ms | 95 to 157 | 92% | 1,319 | 8,744 | 1,801 | **11** | 3 | 12 | 0 | 226 | Failed |
| | 206 | flooders | 108 to 189 | 88% | 1,352 | 4,798 | 2,022 | 0 | 1 | 0 | 7 | 649 | Failed |
| f1a598f | 207 | grinders | 139 to 195 | 70% | 766 | 19,296 | 1,220 | **7** | 0 | 0 | 7 | 0 | Failed |
| | 208 | disasters | 83 to 124 | 64% | 600 | 10,143 | 250 | **4** | 0 | **695** | 0 | 0 | Failed |
| | 209 | all | 77 to 139 | 66% | 273 | 8,873 | 585 | 0 | 0 | 0 | 0 | 0 | Passed |
| 9c7ea21 | 210 | liars | 103 to 120 | 44% | 378 | 3,313 | 418 | 0 | 0 | 0 | 0 | 0 | Passed |
| | 211 | disasters | 104 to 153 | 60% | 359 | 9,484 | 223 | 0 | 0 | 1 | 0 | 0 | Failed |
| | 212 | all, 25 ms | 116 to 155 | 59% | 453 | 8,695 | 860 | 0 | 0 | 0 | 0 | 0 | Passed |
| | 203 | liars, after the fix of finding 1 | 116 to 135 | 88% | 935 | 3,258 | 396 | 0 | 0 | 0 | 0 | 0 | Passed |

No other check of safety failed in any run. The slowest update is of those with at most f sites faulty. Of seed 203's two counts the first is of answers over 2 s
after the acknowledgment, and the second of those sooner. Each run is `septet-check run --dir DIR --seed SEED --guard` with:

| Faults | Arguments |
|---|---|
| all | `-- --refresh 40s`, and `--delay-ms 25` where it says so |
| disasters | `--disasters` |
| liars | Those of [seed 8](#commit-f29949c) |
| flooders | Those of seed 32 |
| grinders | `--updates 100 --kinds recover,kill-all,one-way,stop,relay,split --hostile 2=grind,garble,false-ack --hostile 5=grind,slow-fence,false-time -- --refresh 20s --delay-ms 25` |

What they found:

1. **Unmarked denials denied saved names**, at honest sites and at a guard, for up to 4.2 s after the third acknowledgment. It was always the NSEC3 record
   for the apex or its wildcard, which had just been [allowed to trail](fenced-facts.md). The check was not changed to excuse that. b5b6f6d fences those records again.
2. **A site whose writes failed gave no answer until the fault's end**, 7.6 s later (seed 208). Three candidates could not write their keys within 0.4 s, so the warden
   suspended the old replica, which had been answering. The fourth candidate did not stand in. The load had no part in it.
3. **At its handover, a site held its TCP queries for 0.6 to 1 s, until about when the old process had ended.** It answered UDP meanwhile. That made the gaps of seed 204
   and the waits of seed 207, and fits the late proofs of seeds 201, 205 and 206. Eight handovers without faults did not show it: their slowest DNSKEY answer over TCP took 22 ms.
   The cause was not found. A first guess, the growth of the table of descriptors, was wrong. [One possible cause](no-marks.md#queries-that-were-held-at-a-handover) has since been removed.
4. A ticket that was signed during an outage had used up its 20 s when the outage was 3.6 s over (seed 205). The warden restarted the old replica in mid-resharing,
   and the site marked its answers until 6 s after the outage.
5. At two sites whose every incarnation played `grind`, only two recoveries each, of 11 and 12, reached `done`, and `site recover` took 127 s (seed 207). The handovers themselves were on time.

The other late updates, gaps and marks that were looked at came in seconds when the six cores were over 90% busy, most of them just after a fault. That suggests a lack of cores, and does not prove it.
Findings 2 to 5 were open at 9c7ea21. d0f69c1 is meant to mend the second, and came after these runs.

The limits follow the documents, and none was loosened. A gap is still 600 ms. From seed 203 on, three checks are stricter: marks are due 240 ms sooner, as leases are shorter;
no answer may be marked beside two hostile sites; and the waits are judged.

### Disasters

Runs of `--disasters` were made when it was written, at fcd881a. Two were void, because their files were deleted, and **the results of none were kept**.
So the first on record are seeds 202, 204, 208 and 211 above. They lost no saved update and kept the key, and the check helped no site.
After each of their 36 judged disasters a new update was saved within 4.1 s of five sound sites answering, where 10 s are promised.

## Commit f29949c

It was checked by someone who had written none of it and did not read it. Each run was made once, and no limit was changed.
No machines of 8 cores could be had in time, so each run was pinned to 8 cores of one 32-core machine, four at a time on one disk.
**They were not alone**: by an oversight `peers/compare` ran on that machine throughout. So the figures do not compare with those of earlier commits.

| Seed | 3 | 4 | 8 | 13 | 24 | 31 | 32 | 33 | 41 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Updates, each with an outcome | 8,766 | 8,628 | 3,327 | 8,890 | 3,265 | 7,825 | 4,940 | 5,896 | 17,281 |
| Saved; the rest were refused | 6,282 | 5,420 | 1,864 | 5,621 | 1,841 | 4,314 | 2,752 | 2,945 | 9,254 |
| Slowest with at most f faulty, ms | 1,163 | 785 | 1,030 | 781 | 936 | 683 | 1,162 | 1,107 | 769 |
| Honest answers validated | 284,426 | 267,205 | 83,456 | 313,606 | 85,296 | 197,827 | 130,891 | 113,028 | 405,608 |
| Tests of freshness | 313,420 | 294,781 | 84,941 | 347,816 | 85,809 | 204,220 | 125,489 | 117,399 | 444,593 |
| Gaps, and any other violation | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Result | Passed | Passed | Passed | Passed | Passed | Passed | Passed | Passed | Passed |
| The recorder's longest lag, ms | 221 | 95 | 199 | 57 | 485 | 222 | 1,005 | 70 | 67 |
| Slowest answer, with the recorder's own time, ms | 567 | 507 | 526 | 530 | 708 | 855 | 1,412 | 511 | 513 |
| Gaps, with the recorder's own time | 0 | 0 | 0 | 0 | **3** | **363** | **1,875** | 0 | 0 |

An answer is timed to the kernel's stamp on its arrival ([mistake 6](#what-the-check-got-wrong)). **The earlier timing would have failed seeds 24, 31 and 32.**
Nearly all of those waits came within 3 s of the end of a split or a pause, while the recorder lagged. It asks nothing while it lags, so a
replica's stall in those moments could have gone unseen.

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

A seed fixes the faults and the clients' choices, not the timing. Seeds 31 to 33 and 41 were chosen before they had any result.
Beside two hostile sites the schedule wipes and rolls back no disk, so only seeds 3, 4, 13 and 41 meet those faults.

**Beside [the Larkspur run](larkspur.md) of f29949c the check passed**, on 32 cores, judged with `--hostile 6,7` and no list of faults.
One recorder ran from the start of the load for 1,050 s (seed 1), and a second from second 1,044 to 1,189 (seed 2), so the load's last 11 s are not in the record.
They sent 11,951 updates, of which 10,105 were saved and the rest refused, and validated 304,645 honest answers. The slowest update took 376 ms.
There was no violation, no gap by either count, and no lag.

## The four commits before it

The same seeds, each alone on a virtual machine of 8 cores, whose host gave up to a quarter of its time, on average, to others. Seed 41 came after 97828c6.
**None of these commits passed every seed.** All failures were gaps, and the seeds that are not listed passed.

| Commit | Seed | Gaps | Longest, ms | When | The recorder's longest lag, ms |
|---|--:|--:|--:|---|--:|
| 97828c6 | 24 | 1 | 617 | 0.6 s after four paused sites woke | 236 |
| | 31 | 2 | 622 | 2.9 s after an isolation ended, during a handover | 114 |
| | 32 | 14 | 632 | 3.7 s after a split healed | 359 |
| 542f5d9 | 31 | 5 | 640 | 3.1 s after a killed site came back, at a new incarnation | 129 |
| | 32 | 3 | 676 | 1.9 s after a site's short pauses ended | 264 |
| 0e4d0d8 | 24 | 95 | 858 | 1.2 to 1.8 s after four paused sites woke | 237 |
| The same, all seeds again, by stamps | 24 | 5 (105) | 625 | The same | 524 |
| cb05c7b, by stamps | 32 | 7 (674) | 781 or more | 1 s after three paused sites woke | 591 |

*By stamps* leaves out the recorder's own time, and in brackets is the count with it.
Seed 33 of cb05c7b passed only by stamps: the earlier timing would have found 84 gaps.

The failures are alike. Each came just after a fault, while the sites worked off their backlog and 34 to 116 threads were ready for 8 cores.
[bounded-waits.md](bounded-waits.md) and [long-outages.md](long-outages.md) have what was done about it.
A pass after a failure may be chance: seed 24 passed at 542f5d9, and failed before and after.
The slowest update with at most f faulty took 1.3 s.

Beside [the Larkspur runs](larkspur.md) of 97828c6, 0e4d0d8 and cb05c7b the check passed, each time with about 11,950 updates and
304,000 honest answers. The slowest updates took 425, 635 and 446 ms.

## Runs during development

Seven sites and 50 updates a second unless stated. None broke P1, P2 or P3, apart from the control and the check's own mistake 1.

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

The short run of the tests passed at 088ca14, where it reported 5 gaps, and at e3c3859. A record beside the Larkspur run of 3cb9fa5
passed, but it began at about the load's 8th second, and so **missed the update that took 2.4 s**, which broke P5.

**While [the waits were being bounded](bounded-waits.md)**, on 8-core virtual machines, mostly two runs to a machine.
A commit with "about" was built from a working tree close to it.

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

**While [long outages](long-outages.md) were studied**, on 3 to 8 cores of a shared 32-core machine:

| Code | Passed | Failed |
|---|---|---|
| 3a60570 | 24; 32, once | 31: 26 updates late. 32, in its other runs: 400 late, by up to 30 s (finding 8); 1 gap; 12 gaps, and 4 unmarked answers by mistake 7; 72 gaps, 65 of them finding 7 |
| 3a60570, with mistakes 7 and 8 mended | 32, twice, with 407 and 3 gaps if the recorder's own time counted | |
| With the recorder on other cores | 24; 32, twice; 33 | |
| Working trees before f29949c | 31; 41; then 32, four times | 32: 176 late and 16 gaps, in a run that waited minutes for a cold recovery |

## What it found

1. **Updates stopped with only two sites down** (seed 4, twice). A site woke from a pause and never again heard three others,
   so when two more were killed, nothing was saved. Since a6ca67d a silent link is remade.
2. **A replica that lost its quorum held queries for 1 to 1.2 s**, where the lease is 400 ms.
3. **After a partition healed or sites came back, even names that were not changing waited**, for up to 1.7 s.
4. Under `--no-restart` a warden restarted a killed candidate. If that was the only process left, it held each query for 1.2 s.
5. One serial can have several sealed roots. That is by design, but the glossary suggested otherwise.
6. **Proofs took up to 0.76 s** while three sites were faulty. Each was asked over UDP and then TCP, and [could wait twice](bounded-waits.md).
7. **A site that no fault had touched gave only SERVFAIL for 1.2 s.** Its handover could not finish during an outage, so after 20 s its warden
   restarted the old replica. That is now [rarer, but not gone](long-outages.md#restarting-the-old-replica).
8. **After an outage, updates stood still for 30 s with five correct sites** (seed 32, at 3a60570). [long-outages.md](long-outages.md) has the cause and its mend.

Findings 2 to 4 have not been seen since a66d8a3. Two more things showed in the logs at 97828c6, and broke no check. Under `flood`, honest sites wrote
nearly 4 MB of warnings in three minutes, which could have pushed the evidence out of the log: at 542f5d9 it was under 30 KB. And in seed 32
two honest sites lost their turns for about a minute, while a hostile one kept its own.

## Choices

**Values that name their writer, and a receipt in every update.** A general search for a linear order needs no special load, but its cost can
explode after an outage, which leaves 400 updates in flight together. And P2 is not linearizability: an update that is not yet saved may show at one
replica before another. With unique values the order of a hot name is a graph that must have no circle. A receipt shows, after a hot value is long
overwritten, whether its update took effect.

**Raw replies in the history.** The recorder judges nothing, so a history can be judged again by a corrected judge. That costs about 0.3 MB a second.

**Fixed before the first run:** the promises of time fail a run, but not the tests of `./test`; a site is correct 5 s after its fault ends;
a gap is one lease time and 200 ms; SERVFAIL is due in 15 s.

## What the check got wrong

Each change was reviewed by someone who had not written it. None changed a limit, a rate, a schedule or a seed, and **every run that failed
before a change stays failed**.

1. It required one sealed root for each serial. But the root also covers the books, which a refused update changes. It now requires
   one hash of the zone alone for each serial, and one seal for each height.
2. It took an old receipt for a name that is not changing. But its NSEC3 changes when a new name lands next to it. That removed 15 of 8,030 gaps,
   and changed no verdict. The first mend excused too much in a large zone, so since 1cf70a2 only the true neighbour counts.
3. A kill missed the second process of a site in mid-recovery, which went on answering while the site was listed as down. Kills and pauses now hit both.
4. **The recorder waited 20 s on TCP connections that had died without a reset.** Sending again after a second would hide a server that drops an update
   on a live connection. So the kernel probes the connection, and the recorder sends again only when it is dead.
5. A replica that closed each connection without a reply escaped the 15 s for SERVFAIL. A silence is now timed across the tries.
6. **It charged a server for the recorder's own delays**, before a question had left and after its reply had arrived. Taking the lags off would have been
   simplest, but a starved machine holds up the replicas at the same moments. So since 1467414 each leg is timed from just before its send or connect to the
   kernel's stamp on the reply. As a control, seed 8 was judged without its list of faults, and both timings found the same 14,334 gaps.
   But while the recorder is held up it asks nothing, so a server's stall in just those moments is not seen. The report therefore gives both counts.
7. **It listed a paused site as down after its warden had replaced the replica**, and so blamed 4 unmarked answers of five sites that did reach each other.
   Pausing the warden too would have spared the cluster a restart that it must bear. So such a site now stays faulty, but is no longer counted among the gone.
   The review found that any number in `replica.pid` was believed: the process must now exist. A pause with a replacement in its first 16 s cannot show a late SERVFAIL.
8. **It kept a question waiting on an open connection, and charged the server.** On 4 and 5 busy cores, about 1,770 of 38,807 questions waited over 100 ms
   between connect and write. So did all 7 that were answered too late, though one would have been late anyway. Taking that wait off could hide a late accept,
   so the recorder now writes at once, and nothing more is taken off. Runs now hardly ever leave a connection silent, so
   `a_silent_connection_holds_up_no_other_and_is_answered_afterwards` does it on purpose, though without faults or a limit of time.
