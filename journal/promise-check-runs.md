# Earlier runs of the promise check

These are three series of [the promise check](promise-check.md), from 112871e to 701a9e2. "Now" below means 701a9e2 and the commits just after it.
The first had 8 cores, or 6 from seed 9440100 on, and the others had 10. Other work often shared them. [The judges' last changes were reviewed](review-of-changed-tests.md#later-changes-to-the-two-checkers).

## What it found

| Bug | Run | What | Now |
|---|---|---|---|
| [60](bug-60-expired-signatures-after-a-stop.md) | `renewal`, 9440007 | A guard passed on 40 answers with expired signatures. | Fixed: none in 9440032 |
| [71](bug-71-dark-after-a-restored-quorum.md) | `five-old`, `six-old`, 9440012 and 9440013 | All sites were dark for 22 s, although the bug had been called fixed. A replica took its own catching up for a log that moves, and ended. | Fixed: 1.5 s in 9440031 |
| [122](bug-122-held-behind-a-resend.md) | `world-far` and `race`, 9440016 and 9440023 | The fix of bug 31 held up whole connections. Updates took 2.5 s on the map, and 17 s in a race. | Fixed: 1.97 and 0.57 s in 9440030 and 9440029 |
| [120](bug-120-refusals-when-an-outage-begins.md) | Every outage that begins at once | The sites refuse everything for about 2.1 s, and the guards for about 1 s. Two sites with a cut link between them did for 2.9 s (9440204). That is the cost of the fix of bug 9. | Open |
| [121](bug-121-expired-update-has-no-outcome.md) | `long-step`, 9440004 | 747 updates whose signatures ran out during a step of the clocks never got an outcome. None took effect. That is the cost of the fix of bug 26. | Open |
| [123](bug-123-far-site-returns-late.md) | `world-far`, 9440030 | A far site that returned refused for 5.2 s. At 53f28cc it took 13 s (9440020). | Partly fixed: 3.0 s in 9440055 |
| [124](bug-124-late-answers-when-an-outage-ends.md) | `many`, 9440025, and others | When an outage ends, a few answers take up to 1.1 s. | Open |
| [125](bug-125-late-handover-as-far-sites-return.md) | `world`, 9440043 and 9440315 | A handover just after a cut took updates to 2.8 s, and later to 2.03 s. | Open |
| [126](bug-126-handover-with-a-wrong-clock.md) | `clocks` and `septet-check --disasters`, 9440019, 9440054, 9440110 and 9440300 | A site whose clock differed from the others' refused for up to 0.8 s at its handover. | Open |
| [127](bug-127-serial-falls-at-a-rescue.md) | `rescue`, 9440117 and 9440131 | Survivors that had withdrawn showed a lower serial than before, for 13 s. | None fell in 9440202, 9440203, 9440215, 9440302 and 9440316, marked ones included. A case that no scenario plays is open |
| [120](bug-120-refusals-when-an-outage-begins.md) | `septet-check --disasters`, 9440110 | When all seven disks filled up at once, sites refused settled names for 0.9 s, on busy cores. That and bug 126 failed the run. Four refusals failed 9440324, and the three that it lists came 1 s after all disks filled up. | Open |
| [45](bug-45-strangers-at-a-guard.md) | `stranger`, 9440035 | A flooded guard lost 159 of 512 queries over TCP, and 156 of 668 updates through it were late. | Open |
| [70](bug-70-dark-under-overload.md) | `stampede` and `flooders`, 9440036 and 9440024 | With the cores used up, updates were late, and queries were late, refused or lost. | Open |
| [171](bug-171-slow-disk-refuses-everything.md) | `power-cuts`, 9440237 | A site did not show the saved updates for 10 s. On purpose, flushes of 15 ms then made one refuse every query. | Open |
| [172](bug-172-dark-handover-on-full-disks.md) | `septet-check --disasters`, 9440213 | When all seven disks filled up during its handover, one site refused everything until they had room again. | Fixed since |
| [173](bug-173-refusal-as-a-held-up-replica-restarts.md) | `septet-check --disasters`, 9440312 | In an outage, a site refused a settled name just after its warden had restarted the old replica. | Open |

## Every run

The simulator's seed 133295, which once broke B12, passes at 6e26486.
The slowest update is of those sent to all sites with at most two faults. The last column counts the broken tests of each kind, without those that are chosen or beyond DNSSEC. One query can count under two kinds.
"Rule 4, at a change" are refusals within 2 s of the start or end of a fault in an outage, nearly all from bug 120. The two *traced* builds had a log line added, to find bug 122.

| Seed | Commit | Scenario | Cores busy | Slowest update, s | Result |
|---|---|---|--:|--:|---|
| 8329442 | cf62b47 | `septet-check` |  |  | held |
| 9440000 | 112871e | `rollback` |  |  | held |
| 9440001 | 112871e | `control` | 73% of 8 | 0.38 | rule 1 16,926, rule 2 2,982, rule 3 536, rule 5 838, safe 28,838, user 7,079 |
| 9440002 | 112871e | `smoke` | 97% of 8 | 0.35 | held |
| 9440003 | 112871e | `still` | 76% of 8 | 0.24 | rule 4 12, rule 4, at a change 7,055 |
| 9440004 | 112871e | `long-step` | 83% of 8 | 0.14 | no outcome 747 |
| 9440005 | 112871e | `robbery` | 90% of 8 | 0.45 | held |
| 9440006 | 112871e | `short-signature` | 90% of 8 | 0.04 | held |
| 9440007 | 112871e | `renewal` | 86% of 8 | 0.21 | safe 40 |
| 9440008 | 112871e | `thief` | 89% of 8 | 0.25 | held |
| 9440009 | 112871e | `split` | 97% of 8 | 0.39 | rule 4, at a change 1,603 |
| 9440010 | 112871e | `three-old` | 92% of 8 | 0.20 | rule 4, at a change 72 |
| 9440011 | 112871e | `orders` | 89% of 8 | 0.43 | held |
| 9440012 | 112871e | `five-old` | 75% of 8 | 0.24 | late updates 35, marked or refused 21,964, no outcome 964, other 180, refused 21,741, rule 4 1,414, rule 4, at a change 261 |
| 9440013 | 112871e | `six-old` | 62% of 8 | 0.09 | late updates 36, marked or refused 21,976, no outcome 964, other 187, refused 21,973, rule 4 1,051, rule 4, at a change 308 |
| 9440014 | 112871e | `rescue` | 85% of 8 | 1.11 | rule 4, at a change 409 |
| 9440015 | 112871e | `power-cuts` |  |  | held |
| 9440016 | 112871e | `world-far` | 69% of 8 | 2.47 | late updates 19 |
| 9440017 | 112871e | `old-disk` | 64% of 8 | 0.50 | held |
| 9440018 | 112871e | `liars` | 89% of 8 | 0.65 | late answers 6, rule 4, at a change 35 |
| 9440019 | 112871e | `clocks` | 89% of 8 | 0.65 | rule 4 17 |
| 9440020 | 53f28cc | `world-far` | 54% of 8 | 1.85 | marked or refused 4,058, other 29, refused 4,058, rule 4, at a change 220 |
| 9440021 | 112871e | `registrars` | 91% of 8 | 2.32 | late answers 269, late updates 7, marked or refused 1, refused 1 |
| 9440022 | 112871e | `stock` | 91% of 8 | 1.14 | late answers 105, other 1, rule 4 17, rule 4, at a change 558 |
| 9440023 | 112871e | `race` | 82% of 8 | 16.61 | late updates 61,129 |
| 9440024 | 112871e | `flooders` | 91% of 8 | 15.63 | late answers 180, late updates 302, marked or refused 219, refused 217, rule 4 62, rule 4, at a change 51 |
| 9440025 | 112871e | `many` | 63% of 8 | 0.44 | late answers 83, rule 4, at a change 2,521 |
| 9440026 | 1042a3f, traced | `world-far` | 50% of 8 | 2.29 | late updates 8 |
| 9440027 | 1042a3f, traced | `race` | 69% of 8 | 15.67 | late updates 76,240 |
| 9440028 | 1042a3f | `two` | 86% of 8 | 0.43 | held |
| 9440029 | ff039a3 | `race` | 60% of 8 | 0.57 | held |
| 9440030 | ff039a3 | `world-far` | 35% of 8 | 1.97 | marked or refused 85, other 1, refused 85 |
| 9440031 | ff039a3 | `five-old` | 50% of 8 | 0.05 | late updates 27, marked or refused 14,846, no outcome 964, other 16, refused 1,198 |
| 9440032 | 55a8385 | `renewal` | 37% of 8 | 0.21 | held |
| 9440033 | 55a8385 | `full-disk` | 84% of 8 | 0.57 | held |
| 9440034 | 55a8385 | `forgers` | 80% of 8 | 0.89 | rule 4 2, rule 4, at a change 17 |
| 9440035 | 55a8385 | `stranger` | 74% of 8 | 0.49 | late answers 34, late updates 156, lost queries 159 |
| 9440036 | 55a8385 | `stampede` | 91% of 8 | 12.95 | late answers 3,006, late updates 84,181, lost queries 123, other 1 |
| 9440037 | 55a8385 | `power` | 80% of 8 | 0.28 | rule 4, at a change 105 |
| 9440038 | 55a8385 | `one-way` | 66% of 8 | 0.53 | rule 4 20, rule 4, at a change 1,266 |
| 9440039 | 55a8385 | `slow-leaders` | 85% of 8 | 0.54 | held |
| 9440040 | 55a8385 | `world-hostile` | 66% of 8 | 1.97 | marked or refused 1, refused 1 |
| 9440041 | 55a8385 | `strict` | 78% of 8 | 0.41 | rule 4, at a change 804 |
| 9440042 | 55a8385 | `large` | 77% of 8 | 0.92 | marked or refused 59, refused 59 |
| 9440043 | 55a8385 | `world` | 60% of 8 | 2.80 | late updates 265, marked or refused 669, other 4, refused 669 |
| 9440044 | 55a8385 | `loss` | 65% of 8 | 0.85 | held |
| 9440045 | cf62b47 | `long-outage` | 70% of 8 | 0.28 | rule 4 75, rule 4, at a change 1,445 |
| 9440046 | cf62b47 | `blackhole` | 60% of 8 | 0.50 | rule 4, at a change 1,029 |
| 9440047 | cf62b47 | `unplug` | 64% of 8 | 0.64 | held |
| 9440048 | cf62b47 | `stock` | 49% of 8 | 0.36 | late answers 1, rule 4 4, rule 4, at a change 765 |
| 9440049 | cf62b47 | `flooders` | 85% of 8 | 1.45 | late answers 1, marked or refused 1, refused 1, rule 4 19, rule 4, at a change 185 |
| 9440050 | 6e44414 | `many` | 68% of 8 | 0.48 | late answers 217, rule 4, at a change 1,520 |
| 9440051 | 6e44414 | `liars` | 81% of 8 | 0.56 | rule 4, at a change 39 |
| 9440052 | 6e44414 | `two` | 75% of 8 | 0.40 | held |
| 9440053 | 6e44414 | `split` | 59% of 8 | 0.35 | rule 4 4, rule 4, at a change 1,634 |
| 9440054 | 6e44414 | `clocks` | 85% of 8 | 0.29 | rule 4 25 |
| 9440055 | 4480db3 | `world-far` | 45% of 8 | 1.74 | held |
| 9440056 | 4480db3 | `world` | 58% of 8 | 2.06 | late updates 16 |
| 9440057 | 4480db3 | `power` | 77% of 8 | 0.18 | rule 4, at a change 20 |
| 9440058 | 4480db3 | `race` | 73% of 8 | 0.51 | held |
| 9440059 | 6e26486 | `split` | 55% of 8 | 0.33 | rule 4, at a change 1,674 |
| 9440060 | 6e26486 | `many` | 75% of 8 | 0.33 | rule 4 5, rule 4, at a change 1,904 |
| 9440061 | 6e26486 | `liars` | 44% of 8 | 0.36 | rule 4, at a change 3 |
| 9440100 | 55a8385 | `settings` | 86% of 6 | 0.77 | held |
| 9440101 | 55a8385 | `three-left` | 58% of 6 | 0.29 | late answers 65, rule 4 1, rule 4, at a change 387 |
| 9440102 | 55a8385 | `replace` | 87% of 6 | 0.68 | held |
| 9440103 | 55a8385 | `world-restart` | 86% of 6 | 1.17 | held |
| 9440104 | 55a8385 | `bridges` | 82% of 6 | 0.57 | late answers 62, rule 4 13, rule 4, at a change 1,175 |
| 9440105 | 55a8385 | `guard-handover` | 88% of 6 | 0.61 | held |
| 9440106 | 55a8385 | `together` | 93% of 6 | 0.46 | held |
| 9440107 | 55a8385 | `status` | 72% of 6 | 0.56 | held |
| 9440108 | 55a8385 | `guard-pause` | 85% of 6 | 0.62 | held |
| 9440109 | 55a8385 | `power-far` | 97% of 6 | 0.62 | late answers 122, rule 4, at a change 77 |
| 9440110 | 55a8385 | `septet-check --disasters` |  |  | P5 signed data without a gap 5; P5 an outage refuses only doubts 6 |
| 9440112 | cf62b47 | `flooders-light` | 88% of 6 | 0.94 | late answers 116, rule 4 111, rule 4, at a change 216 |
| 9440113 | cf62b47 | `registrars` |  |  | could not set its scene |
| 9440114 | cf62b47 | `septet-check --updates 300` |  |  | P5 an outcome within 2 s 467; P5 signed data without a gap 1,503; P5 a changing name waits no longer 18 |
| 9440115 | 6e44414 | `rollback` |  |  | held |
| 9440116 | 6e44414 | `three-old` | 93% of 6 | 0.10 | rule 4, at a change 84 |
| 9440117 | 6e44414 | `rescue` | 91% of 6 | 0.53 | rule 3 1, rule 4 7, rule 4, at a change 409 |
| 9440118 | 6e44414 | `old-disk` | 85% of 6 | 0.43 | held |
| 9440119 | 6e44414 | `registrars` | 97% of 6 | 0.74 | held |
| 9440120 | 6e44414 | `thief` | 99% of 6 | 0.22 | held |
| 9440121 | 6e44414 | `orders` | 81% of 6 | 0.38 | held |
| 9440122 | 6e44414 | `power-cuts` |  |  | held |
| 9440123 | 6e44414 | `six-old` | 99% of 6 | 0.19 | late updates 27, marked or refused 14,764, no outcome 964, other 16 |
| 9440124 | 4480db3 | `thief` | 90% of 6 | 0.33 | held |
| 9440125 | 4480db3 | `robbery` | 93% of 6 | 0.57 | held |
| 9440126 | 4480db3 | `replace` | 98% of 6 | 0.54 | held |
| 9440127 | 4480db3 | `three-left` | 99% of 6 | 0.08 | rule 4 1, rule 4, at a change 413 |
| 9440128 | 4480db3 | `renewal` | 83% of 6 | 0.24 | held |
| 9440129 | 6e26486 | `rollback` |  |  | held |
| 9440130 | 6e26486 | `three-old` | 93% of 6 | 0.11 | rule 4, at a change 51 |
| 9440131 | 6e26486 | `rescue` | 58% of 6 | 0.38 | rule 3 318, rule 4 1, rule 4, at a change 357 |
| 9440132 | 6e26486 | `old-disk` | 48% of 6 | 0.35 | held |
| 9440133 | 6e26486 | `still` | 83% of 6 | 0.16 | rule 4 20, rule 4, at a change 6,955 |
| 9440200 | 8d60625 | `control` | 75% of 10 | 0.40 | rule 1 16,492, rule 2 2,987, rule 3 572, rule 5 809, safe 28,068, user 7,042 |
| 9440201 | 8d60625 | `smoke` | 96% of 10 | 0.37 | held |
| 9440202 | 8d60625 | `rescue` | 87% of 10 | 0.35 | rule 4, at a change 378 |
| 9440203 | 8d60625 | `rescue` | 90% of 10 | 0.34 | rule 4 2, rule 4, at a change 379 |
| 9440204 | 8d60625 | `many` | 79% of 10 | 0.50 | rule 4 38, rule 4, at a change 840 |
| 9440205 | 8d60625 | `power` | 76% of 10 | 0.17 | rule 4, at a change 82 |
| 9440206 | 8d60625 | `liars` | 66% of 10 | 0.45 | rule 4, at a change 9 |
| 9440207 | 8d60625 | `two` | 71% of 10 | 0.39 | held |
| 9440208 | 8d60625 | `old-disk` | 49% of 10 | 0.37 | held |
| 9440209 | 8d60625 | `three-old` | 74% of 10 | 0.14 | held |
| 9440210 | 8d60625 | `five-old` | 58% of 10 | 0.10 | late updates 27, marked or refused 14,870, no outcome 964, other 16 |
| 9440211 | 8d60625 | `clocks` | 79% of 10 | 0.29 | held |
| 9440212 | 8d60625 | `long-outage` | 55% of 10 | 0.33 | late answers 1, rule 4 181, rule 4, at a change 1,154 |
| 9440213 | 8d60625 | `septet-check --disasters` |  |  | P5 signed data without a gap 24; P5 an outage refuses only doubts 30 |
| 9440214 | 8d60625 | `septet-check --updates 300` |  |  | held |
| 9440215 | 8d60625 | `rescue` | 80% of 10 | 0.39 | rule 4, at a change 404 |
| 9440216 | 8d60625 | `split` | 90% of 10 | 0.36 | rule 4 5, rule 4, at a change 1,571 |
| 9440217 | 8d60625 | `six-old` | 88% of 10 | 0.06 | late updates 28, marked or refused 14,815, no outcome 964, other 16, refused 590 |
| 9440218 | 8d60625 | `forgers` | 84% of 10 | 0.49 | rule 4 5, rule 4, at a change 17 |
| 9440219 | 8d60625 | `three-left` | 30% of 10 | 0.02 | rule 4 3, rule 4, at a change 539 |
| 9440220 | 8d60625 | `power-far` | 58% of 10 | 0.31 | held |
| 9440230 | 8d60625 | `rollback` |  |  | held |
| 9440231 | 8d60625 | `long-step` | 84% of 10 | 0.03 | no outcome 747 |
| 9440232 | 8d60625 | `renewal` | 73% of 10 | 0.26 | held |
| 9440233 | 8d60625 | `short-signature` | 79% of 10 | 0.06 | held |
| 9440234 | 8d60625 | `still` | 55% of 10 | 0.12 | rule 4 12, rule 4, at a change 7,134 |
| 9440235 | 8d60625 | `orders` | 64% of 10 | 0.33 | held |
| 9440236 | 8d60625 | `robbery` | 48% of 10 | 0.45 | held |
| 9440237 | 8d60625 | `power-cuts` |  |  | Site 3 did not show the saved updates at the end |
| 9440238 | 8d60625 | `power-cuts`, `SLOW=0` |  |  | held |
| 9440239 | 8d60625 | `thief` | 89% of 10 | 0.27 | held |
| 9440250 | 8d60625 | `stock` | 49% of 10 | 0.39 | rule 4 7, rule 4, at a change 800 |
| 9440251 | 8d60625 | `replace` | 72% of 10 | 0.34 | held |
| 9440252 | 8d60625 | `settings` | 85% of 10 | 0.41 | held |
| 9440300 | e660ed6 | `clocks` | 91% of 10 | 0.67 | late answers 1, refused 244, rule 4 1 |
| 9440301 | e660ed6 | `long-step` | 90% of 10 | 0.05 | no outcome 747 |
| 9440302 | e660ed6 | `rescue` | 86% of 10 | 0.45 | rule 4, at a change 425 |
| 9440303 | e660ed6 | `power` | 93% of 10 | 0.32 | held |
| 9440304 | e660ed6 | `power-cuts` |  |  | held |
| 9440305 | e660ed6 | `many` | 75% of 10 | 0.38 | late answers 2, rule 4 5, rule 4, at a change 2,495 |
| 9440306 | e660ed6 | `old-disk` | 78% of 10 | 0.41 | held |
| 9440307 | e660ed6 | `three-old` | 79% of 10 | 0.14 | held |
| 9440308 | e660ed6 | `five-old` | 82% of 10 | 0.07 | late updates 28, marked or refused 14,973, no outcome 964, other 16, refused 1,254 |
| 9440309 | e660ed6 | `two` | 81% of 10 | 0.36 | held |
| 9440310 | e660ed6 | `liars` | 77% of 10 | 0.44 | rule 4, at a change 6 |
| 9440311 | e660ed6 | `control` | 83% of 10 | 0.39 | brief 8, rule 1 16,411, rule 2 2,711, rule 3 656, rule 5 815, safe 27,803, user 6,606 |
| 9440312 | e660ed6 | `septet-check --disasters` |  |  | P5 an outage refuses only doubts 1 |
| 9440313 | e660ed6 | `full-disk` | 84% of 10 | 0.32 | held |
| 9440314 | e660ed6 | `race` | 79% of 10 | 0.47 | held |
| 9440315 | e660ed6 | `world` | 67% of 10 | 2.03 | late updates 10 |
| 9440316 | 701a9e2 | `rescue` | 66% of 10 | 0.31 | rule 4 5, rule 4, at a change 404 |
| 9440317 | 701a9e2 | `septet-check --updates 300` |  |  | held |
| 9440318 | 701a9e2 | `guard-handover` | 63% of 10 | 0.44 | held |
| 9440324 | 701a9e2 | `septet-check --disasters` |  |  | P5 an outage refuses only doubts 4 |
| 9440325 | 701a9e2 | `many` | 66% of 10 | 0.34 | rule 4 9, rule 4, at a change 2,538 |
