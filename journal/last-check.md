# The last check

It was made on release binaries of f33bbf6e, the last change of the product's code before 0.1.0, by a model that wrote none of that code.
[the-check-in-full](the-check-in-full.md) describes the check. Every seed was new, and was run once. [The runs before it](starved-check.md) found two bugs that are now fixed.

**No saved update was lost, no verdict was wrong, and no honest site, mirror or guard gave a wrong answer.** The records hold over 1.4 million updates and 12 million questions and answers.
**But 19 of 63 runs failed, for lateness, refusals or updates without an outcome, and so did 3 of 1,267 simulator seeds.** The aim was 10,000 seeds, and 13 scenarios were not run.

Four runs went on at a time, on 6 to 11 cores each, with one disk. Simulator runs and fuzzers used the idle time of those cores, and some other clusters ran in the first five minutes. So lateness may be the machine's.

## `septet-check` and power cuts

| Seed | Run | Saved | Result |
|--:|---|--:|---|
| 7300 | All ordinary faults, 25 ms | 5,764 | Passed. The slowest update took 0.52 s |
| 7318 | All disasters | 7,244 | Passed |
| 7320 | Seven faults, with mirrors and a serial period | 3,295 | Passed |
| 7303 | All faults beside two sites that replay, withhold and acknowledge falsely | 5,821 | **Failed.** Two answers took 0.64 and 0.67 s of the 0.6 allowed, as the recorder too stood still for 0.63 s |
| 7304 | All faults beside two hostile signers, with algorithm 13 | 5,214 | Passed |
| 7299 | 10,000 updates a second on the map, with a kill, on 20 cores | 162,674 | Passed. The slowest took 1.70 s |
| 7301 | 6,000 a second, with a kill and a pause, on 11 cores | 165,691 | **Failed.** 1,464 updates took between 2 and 2.51 s |
| 7305 | 1,000 a second on the map with 250,000 names: a recovery, an empty disk, all killed | 42,996 | Passed |
| 7337 to 7348 | All eleven scenes from the runbooks, `reboot` twice | 454 to 2,438 | Passed |
| 7323 | 42 power cuts | 2,066 | Passed |
| 7319 | 25 power cuts, with segments | 58,789 | Passed |

## The second check

The seeds were between 7302 and 7374. The run without fences failed, as it must, and is not counted.

| Scenarios | Result |
|---|---|
| `two`, `liars`, `forgers`, `race`, `large`, `thief`, `robbery`, `full-disk`, `old-disk`, `clocks`, `rollback`, `orders`, `replace`, `renewal`, `world-far`, `world-restart`, `restarted-candidate`, `guard-handover`, `guard-pause`, `short-signature`, `slow-votes`, `slow-votes-hostile`, `stranger`, `registrars` | Passed |
| `many`, `power`, `flooders`, `rescue`, `three-old`, `three-left`, `still`, `long-outage` | **Failed** only by refusals within 2 s of a change in an outage ([120](bug-120-refusals-when-an-outage-begins.md)) |
| `stock` | **Failed.** Unbound failed one lookup in an outage |
| `split`, `bridges`, `blackhole` | **Failed.** 1, 49 and 8 answers were late, and 0, 2 and 3 queries were refused later in an outage. In the last, 132 updates were late just after one |
| `world` | **Failed.** 10 of 31,486 updates were late |
| `stampede` | **Failed.** 712 of 217,413 attempts and 22 other updates were late. Sites refused 477 of 71,086 queries, answered 237 late and lost one. The cores were up to 95% busy |
| `five-old`, `six-old` | **Failed,** as before. The log stops for good, and 964 updates got no outcome in each. In the second, 15% of the queries were refused |
| `long-step` | **Failed,** as before. 747 updates expired during a step of the date, and got no outcome ([121](bug-121-expired-update-has-no-outcome.md)) |

Not run, for lack of time: `world-hostile`, `slow-leaders`, `together`, `one-way`, `settings`, `restarted-beside-liars`, `status`, `power-far`, `strict`, `loss`, `unplug`, `handover-clocks` and `five-slow`.
[A later check](check-after-level-8.md) has those, and gives each failure its bug.
Not run either were the control `doctor`, and `world-cubic`, which this kernel refuses. The verdict on each single promise was not drawn up again, and is in [an earlier entry](promise-check.md#verdicts).

## The simulator

A seed costs about 14 CPU-seconds, so 10,000 would have taken all 32 cores for 73 minutes.

| Commit | Ordinary | With doubts | [Rough](rough-seeds.md) | Failed |
|---|--:|--:|--:|--:|
| f33bbf6e | 994 | 159 | 114 | 3 |
| 6c9e1475 | 216 | 42 | | 0 |
| f608172a | 707 | 123 | 140 | 4 |

None lost an update or gave a wrong answer. `septet-lab sim --seed N` repeats each at its commit.

| Seed | Commit | What |
|--:|---|---|
| 8200000388 | f33bbf6e | **Bug 501, open.** Two sites of four were left, and one of them had had an old disk put back 4.5 s earlier. It had caught up and voted, and both had begun a recovery. Neither had started to serve when the judge ended the run, after 3 s of refusals |
| 8200000538 | f33bbf6e | **Bug 502, open.** Beside two sites that lie about the time, all clocks were stepped 13 and then 27 hours ahead, for 100 s. The operators took the date back, but no update was saved within 10 s |
| 35820000098 | f33bbf6e | An update took 2.05 s, at 80 ms |
| 35810001107, 35810001108 | f608172a | Late updates at 80 ms, the first with packet loss |
| 35810001016 | f608172a | The story waited for a hostile site to renew its signatures. That site called through a gateway and answered no call back, which by the code locks it out. The story is unchanged |
| 35810001019 | f608172a | A sum overflowed in the simulated attacker, which is fixed |

Bugs 501 and 502 also show at f608172a. Neither is diagnosed, their tests only replay the seeds, and it is not known whether those clusters would have recovered later.

## The fuzzers

All 13 targets ran for 14 minutes at idle priority, with 34 million inputs and no failure.
