# The independent check

The developers' tests share the developers' reading of the promises. `crates/check` was written from
the promises and the documents, without reading the implementation. [docs/promises.md](../docs/promises.md)
says what it checks. This page has its choices, its runs, and what it got wrong.

**On [the final code](#the-final-code) no run broke P1, P2 or P3. Two of five runs failed** for proofs
that took 0.60 to 0.76 s, where 0.6 s is allowed.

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

## Runs during development

Seven sites and 50 updates a second unless stated, on one 32-core machine that was shared and heavily
overloaded: the load average is given. A seed fixes the faults and the clients' choices, not the timing.
"Gaps" are answers that came too late. **With fences on, no run broke P1, P2 or P3**, apart from the
check's own mistake in the first two.

| Commit | Seed | Cluster and faults | Load | Result |
|---|---|---|---|---|
| 6b459a8 | 1 | pause, kill all | 57 | Failed, by mistake 1 below |
| 6b459a8 | 2 | all but partitions | 34 to 56 | Failed, by mistake 1 |
| 345d368 | 3 | all; `--refresh 40s` | 44 to 93 | **Failed:** 1,075 gaps; 14 marks when healthy |
| 345d368 | 4 | all; 25 ms | 44 to 93 | **Failed:** 221 updates late, up to 6.0 s; 1,005 gaps |
| 345d368 | 1 | `--no-fences`; 25 a second | 44 to 76 | Failed as it must: 4,308 stale answers |
| 345d368 | 6 | two that replay, forge and falsely acknowledge | 69 to 101 | **Failed:** 59 gaps |
| 5d1702a | 7 | all; guard; `--refresh 40s` | 84 to 96 | **Failed:** 976 gaps |
| 088ca14 | 8 | two hostile in eight ways; guard; refresh; 25 ms | 66 to 110 | **Failed:** 3,442 gaps |
| 088ca14 | 9 | 300 a second; guard; refresh; signatures of 2 min | 91 to 110 | **Failed:** 427 gaps, 15 by mistake 2 |
| 088ca14 | 10 | one slow, censoring leader; guard; 25 ms | 94 to 110 | Passed |
| 088ca14 | 11 | four sites; `record`, `faults` and `judge` apart | about 100 | Passed |
| 4ae597e | 11 | kills and pauses, four passes; guard; 25 ms | 87 to 109 | **Failed:** 1,046 gaps |
| 4ae597e | 12 | kills and disks, two passes; guard; `--refresh 20s` | 87 to 114 | Passed |
| 36cfc70 | 3 | as before, after a fix for gaps | 126 to 163 | **Failed:** 577 gaps |
| 36cfc70 | 4 | as before | 126 to 163 | **Failed:** 284 updates late, up to 7.6 s; 1,842 gaps; 665 marks when healthy |
| 36cfc70 | 6 | as before | 126 to 182 | Passed |
| 36cfc70 | 8 | as before | 182 to 190 | **Failed:** 1,058 gaps |
| e3c3859 | 3 | as before, after a fix for silent links | 72 to 131 | **Failed:** 2,191 gaps |
| e3c3859 | 4 | as before | 72 to 131 | Passed |
| e3c3859 | 8 | as before | 72 to 104 | **Failed:** 3,568 gaps |
| not noted | 4 | as before, later | 200 | **Failed:** 321 gaps, of 0.6 to 1.4 s |
| not noted | 8 | as before, later still | 110 | **Failed:** 92 gaps; those shown were proofs, 0.63 to 0.71 s |

The short run of the tests (seed 1, with a guard) passed at 088ca14, where it reported 5 gaps, and at
e3c3859.

## Runs during development of the bounded wait

These were made by the developer of [bounded-waits](bounded-waits.md) and [clocks](clocks.md), on 8-core virtual
machines, mostly two runs to a machine. A commit with "about" was built from a working tree close to it. Seeds 3, 4, 8 and 13
have the commands of the next section. "Longest" is the slowest answer, in ms, at a replica that was up, also where 2 s is allowed.
**No run broke P1, P2 or P3. The last code still failed two of its seven runs.**

| Commit | Seed, or cluster and faults | Longest | Result |
|---|---|--:|---|
| 5687807 | 8 | 861 | **Failed:** 49 gaps, all proofs |
| | 8, on another machine | 1,160 | **Failed:** 222 gaps |
| | 13 | 571 | Passed |
| | 1; eight recoveries beside stopped sites, 300 a second | 1,218 | Passed |
| | no faults; `--refresh 20s`, 25 ms, 300 a second | 2,789 | **Failed:** 1,190 gaps, 895 marks. It shared its machine with the next, which was too much |
| about ee76d9c | the same | 2,251 | **Failed:** 450 gaps, 237 marks |
| | no faults; `--refresh 10s`, 150 a second, alone: 148 handovers | 459 | Passed |
| | 8; 13 | 553; 515 | Both passed |
| about 6fa41bc | 3; 8; 13 | 593; 587; 546 | All passed |
| | 4 | 736 | **Failed:** 52 gaps, of proofs, in the backlog after an outage |
| about 154d42a | [stepped clocks](clocks.md) | 3,158 | **Failed:** 970 gaps, 39 updates late, and 5,351 marks by a list of faults that was 11 s off |
| 154d42a | 3; 4; 8; 13 | 530; 497; 602; 514 | All passed |
| about 1d282ed | 4; 8; 13 | 489; 606; 503 | All passed |
| | 21; pauses and partitions, twice; guard; `--refresh 20s` | 496 | Passed |
| | stepped clocks | 3,123 | **Failed:** 869 gaps, 3 updates late. The recorder was short of ports |
| 20d4cce | stepped clocks, with ports enough | 510 | Passed |
| about cf36011 | 4; 8; 13 | 565; 521; 507 | All passed |
| | 22; two hostile with `slow-fence`, `withhold`, `slow-leader`, `false-time` | 482 | Passed |
| | no faults; `--refresh 20s`, 25 ms, 300 a second, alone: 57 handovers | 470 | Passed |
| | 24, with the faults and attacks of 8 | 625 | **Failed:** 1 gap, a proof, just after an outage |
| | 3 | 1,249 | **Failed:** 992 gaps |

One more run with stepped clocks recorded nothing, as two of its sites were never started.

**The last two failures are open.** In seed 24 the recorder reports that it was itself held up for 0.15 s within that
wait. In seed 3 nearly all gaps are at all seven sites in the second after a split healed, when the recorder was held up
for 0.66 s. No waiting room holds a query that long, so the whole machine seems to have been short of processor time,
perhaps through the replicas' own backlog. That is not proven, and neither run was repeated.

## The final code

The check was repeated after the last fixes, again without reading the implementation. Each run was made
once, and no limit was changed. The four seeds ran side by side, after the Larkspur run. They met
a far lower load than those above, and that may explain some of the improvement.

| | Beside Larkspur | Seed 3 | Seed 4 | Seed 8 | Seed 13, new |
|---|---|---|---|---|---|
| Commit | 3cb9fa5 | a66d8a3 | a66d8a3 | a66d8a3 | a66d8a3 |
| Load average | 20 to 65 | 12 to 35 | 12 to 35 | 12 to 26 | 12 to 35 |
| Updates sent, each with an outcome | 10,500 | 8,774 | 8,623 | 3,317 | 8,895 |
| Saved; the rest were refused | 8,906 | 6,475 | 5,469 | 1,810 | 5,567 |
| Slowest outcome with at most f faulty | 0.48 s | 0.58 s | 0.76 s | 0.75 s | 0.80 s |
| Honest answers validated (P1) | 267,985 | 287,709 | 267,016 | 82,643 | 312,186 |
| Tests of freshness (P2) | 319,090 | 316,757 | 298,216 | 83,768 | 348,141 |
| Receipts read back in the audit (P2) | 44,530 | 45,325 | 38,283 | 10,860 | 44,536 |
| Matching serials (P3) | 23,350 | 17,292 | 15,623 | 4,471 | 15,884 |
| A guard's serials (P3) | | | | 3,749 | 13,053 |
| Questions timed (P5) | 215,425 | 174,565 | 159,878 | 34,653 | 186,046 |
| Gaps | 0 | 0 | 0 | **28** | **3** |
| Any other violation | 0 | 0 | 0 | 0 | 0 |
| Result | Passed | Passed | Passed | **Failed** | **Failed** |

    septet-check run --dir DIR --seed 3 -- --refresh 40s
    septet-check run --dir DIR --seed 4 -- --refresh off --delay-ms 25
    septet-check run --dir DIR --seed 8 --guard --kinds recover,kill-all,flicker,isolate,outage \
        --hostile 1=equivocate,bad-shares,slow-fence,replay \
        --hostile 2=equivocate,bad-dealing,bad-chunks,false-lease,forge-referral -- --refresh 40s --delay-ms 25
    septet-check run --dir DIR --seed 13 --guard -- --refresh 40s --delay-ms 25

**The failures are open.** All 31 gaps are requests for a proof, and all were answered. Each came while three
sites counted as faulty, when the limit is 0.6 s even for a name that is changing.

- Seed 8: 0.60 to 0.76 s, at all five honest replicas. With sites 1 and 2 hostile, 23 came during or just
  after the short pauses of site 3, and 5 as the isolation of site 5 began or just after it.
- Seed 13: 0.600 to 0.603 s, at replicas 4, 5 and 7, as site 1 woke from a pause and 2 and 6 were killed.

These proofs were too long for UDP, so each was asked twice, and may have waited twice. That is a guess. In
seed 8 the guard also took up to 1.0 s during the pauses. A guard is timed only with at most f faulty.

**Beside [the Larkspur run](larkspur.md)** the recorder sent 10 updates and 20 questions a second, with the
keys of five of its registrars, from about its 8th second for 1,050 s. That covers two replacements of each
replica, and the kill. It was judged with `--hostile 6,7` and no list of faults. No honest answer was marked,
missing or slower than 0.40 s. Site 6 acknowledged 1,589 updates that were refused. This pass has two limits:

- **The record misses the first seconds, in which Larkspur's own clients saw an update take 2.4 s.**
  That breaks P5.
- a66d8a3 came later, with two small fixes: a warden restarts a replica within a second, and a large
  transfer fetches each chunk once. This record was not made again with them.

The runs on seven machines are in [separate-machines.md](separate-machines.md).

## What it found

1. **Updates stopped with only two sites down** (seed 4, twice). Site 2 woke from a pause and
   never again heard sites 1, 4 and 7, although site 1 heard it. It answered marked from then on. When 5
   and 6 were killed, nothing was saved until they came back. Since a6ca67d a silent link is remade,
   and `septet-check run --dir DIR --seed 4 -- --refresh off --delay-ms 25` has not shown it again.
2. **A replica that lost its quorum held queries for a whole second**, where the lease is 400 ms. That
   figure is gone since 36cfc70. *Open at e3c3859:* with two hostile sites and a third cut off,
   replicas hold each query for 1.2 s as long as that lasts (seed 8).
3. **After a partition heals or sites come back, even names that are not changing wait**, for up to
   1.7 s, at replicas that had been answering marked at once. *Open at e3c3859:* up to 1.4 s, in the
   three seconds after an outage (seed 3).
4. *Open at e3c3859:* under `--no-restart` a warden restarts a killed candidate. If that is then the only
   process left, it holds each query for 1.2 s (seed 8).
5. One serial can have several sealed roots. That is by design, but the glossary suggested otherwise.

At a66d8a3 the same seeds showed none of 2, 3 and 4.

## What the check got wrong

1. It required one sealed root for each serial. The root also covers the books, which a refused update
   changes. It now climbs a proof to the hash of the zone alone and requires one of those for each
   serial, and also one seal for each height.
2. It took an old receipt for a name that is not changing. But its NSEC3 changes when a new name lands
   next to it. Judging seven histories again removed 15 of 8,030 gaps, and changed no verdict.
3. A kill missed the second process of a site in mid-recovery, which went on answering while the site
   was listed as down. Kills and pauses now hit both (but see finding 4).

The three changes were reviewed independently for the final runs. The first still allows one content for
each serial, and the third is stricter. The second is looser than it need be: it knows only the recording's own
names, so in a large zone it excuses a name whose true neighbour has not changed. That did not matter in the final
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
