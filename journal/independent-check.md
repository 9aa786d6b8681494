# The independent check

The developers' tests share the developers' reading of the promises. `crates/check` was written from
the promises and the documents, without reading the implementation. [docs/promises.md](../docs/promises.md)
says what it checks. This page has its choices, its runs, and what it got wrong.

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

## Runs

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

The short run of the tests (seed 1, with a guard) passed at 088ca14, where it reported 5 gaps, and at
e3c3859.

## What it found

1. **Updates stopped with only two sites down** (seed 4, twice). Site 2 woke from a pause and
   never again heard sites 1, 4 and 7, although site 1 heard it. It answered marked from then on. When 5
   and 6 were killed, nothing was saved until they came back. Since a6ca67d a silent link is remade,
   and `septet-check run --dir DIR --seed 4 -- --refresh off --delay-ms 25` has passed, once.
2. **A replica that lost its quorum held queries for a whole second**, where the lease is 400 ms. That
   figure is gone since 36cfc70. *Open at e3c3859:* with two hostile sites and a third cut off,
   replicas hold each query for 1.2 s as long as that lasts (seed 8).
3. **After a partition heals or sites come back, even names that are not changing wait**, for up to
   1.7 s, at replicas that had been answering marked at once. *Open at e3c3859:* up to 1.4 s, in the
   three seconds after an outage (seed 3).
4. *Open at e3c3859:* under `--no-restart` a warden restarts a killed candidate. If that is then the only
   process left, it holds each query for 1.2 s (seed 8).
5. One serial can have several sealed roots. That is by design, but the glossary suggested otherwise.

## What the check got wrong

1. It required one sealed root for each serial. The root also covers the books, which a refused update
   changes. It now climbs a proof to the hash of the zone alone and requires one of those for each
   serial, and also one seal for each height.
2. It took an old receipt for a name that is not changing. But its NSEC3 changes when a new name lands
   next to it. Judging seven histories again removed 15 of 8,030 gaps, and changed no verdict.
3. A kill missed the second process of a site in mid-recovery, which went on answering while the site
   was listed as down. Kills and pauses now hit both (but see finding 4).

Nobody but their author has reviewed these three changes yet.
