# The promises, checked after the first fixes

[A later check](promise-check.md) has the present verdicts. "Now" below means a829c26 and the commits just before it.

[The check](../experiments/promise-check/README.md) was run against [the 77 promises](../crates/check/promise-list.md) while the bugs of commit 91a8ce8 were being fixed, by someone who wrote none
of the fixes. Each run was made once, on a new seed, with the newest commit that had been built. So **no one commit was checked as a whole**, and what came after a829c26 was not checked at all.
The verdicts rest on the runs from 5bca6d5 on, the commit with the Rules for serving, unless they name an earlier one: 40 runs, with 514,198 updates, 9,017,189 questions and 1,218 whole zones.

**In those runs no verdict was wrong, and no honest site or guard gave a stale or forged answer within two faults. Saved updates were lost only in `rollback`, which restores all seven sites from copies.**

**The machine was overloaded.** The runs had 8 of its 32 cores, shared them with compilers and other tests, and often got only five. The check is meant for 10 free ones. At its full load of 300 updates a second,
91a8ce8 was late here in scenarios that it had passed elsewhere. So times were also judged in *light* runs, with 40 updates a second. Those tell a fault in the protocol from a lack of cores, and do not show the 2 s at full load.
The machine was quieter for the last five runs. In those, `two`, `many` and `liars` were on time at full load, with 0.35, 1.65 and 0.53 s at most, and bug 70 did not show.

## The Rules for serving

They were judged besides the promises, since they choose a right answer over some of those.

| Rule | At 91a8ce8 | Now |
|---|---|---|
| 1. Within two faults, no honest site or `fresh` guard gives an answer that lacks a saved update, marked or not | Broken at every cut and restart | Kept, in 2,041,579 answers |
| 2. However many sites have crashed, none answers without an update that it has acknowledged | Broken | Kept, in 2,629,725 answers |
| 3. A denial waits like any answer that shows the serial | Broken with no fault | Kept, in 1,134,902 denials |
| 4. In an outage, three honest sites in reach of each other serve, also without EDNS, and pass `/healthz` | Broken without EDNS, and for `/healthz` | **Broken** by bugs [70](bug-70-dark-under-overload.md) and [71](bug-71-dark-after-a-restored-quorum.md), and for some seconds on busy cores: when an outage begins or ends, and while links are cut one way. Otherwise kept for all that no block on its way could change. The SOA was refused throughout most outages |
| 5. One or two sites that hear nobody refuse | They served | Kept, in 57,599 replies. The switch `serve_stale` was not checked |

## Verdicts

- **Broken,** in a run, by a known bug, or on purpose by those Rules: B1, B3, B6, B7, B11, B12, B13, B14, B15, B16, B18, U1, U2, U3, U4, D1, D2, D6, D7, D8, D9, D11, D15, D17, D20, D21, D26, D31, D33, D37, D38, D40, D41, D43, D45, D48, D51.
- **Kept,** wholly or in part: B2, B4, B5, B8, B17, U5, D3, D4, D5, D10, D12, D13, D14, D16, D18, D19, D22, D23, D24, D25, D27, D28, D29, D30, D32, D34, D35, D36, D39, D44, D46, D49, D50, D52.
- **Not checked:** B9, B10, B19, B20, D42, D47.

## What the Rules cost

The share of replies that were SERVFAIL, from the start of a fault until 5 s after its end, mostly in one run each. The faults' lengths and the sites differ with the seed. A fifth of the questions ask for ZONEVERSION, a tenth
for the SOA, and a third for names that have just changed, in a zone of a few thousand names. So far more of them are in doubt in an outage than a resolver's would be.

| Fault | Asked | 91a8ce8 | Now |
|---|---|--:|--:|
| Any at two sites (`two`) | The other five | 0% | 0% |
| Two cut off | Those two | 6% | 55% |
| Two paused | Those two | 5% | 40% |
| Two killed | Those two | 26% | 4% |
| Two replicas crash | Those two | 5% | 2% |
| Two come back with old disks | Those two | 36% | 76% |
| Two come back with empty disks | Those two | 5% | 7% |
| Two down beside two liars (`liars`) | The other three | 5% | 31% |
| Three and then four down (`stock`) | The others | 8% | 27% |
| The same | Guards | 7% | 26% |
| Four lost, until a rescue (`rescue`) | The survivors | 14% | 11% |
| Three come back with old disks (`three-old`) | The other four | 10% | 0%, and 30% in a run with the serial in doubt |
| Six do (`six-old`) | All seven | 18% | 99% (bug 71) |
| Two full disks (`full-disk`) | Those two | 14% | 99% |
| Three down for 100 s (`long-outage`, now light) | The other four | 10% | 34% |
| The same | Guards | 10% | 34% |

With no fault, the median answer of a site took 3.5 ms and now 7.2 ms, since denials wait, and its p99 115 and 111 ms. The p99 of updates was 336 and 333 ms. Those are single runs of `old-disk`, at 25 ms, and include its one restart.

## What the check itself got wrong

- In 9410019 and 9410031, `registrars` had made the hostile registrar the owner of the imported names, and blamed the cluster for letting it change them. In 9410009 it gave up on an attack that had taken place.
- In 9410004 and 9410053, `stock` blamed the sites for records that Unbound had cached for a second. It now asks for a new name each time.
- In `long-step` it wants an outcome for updates that expired on their way through a guard, which rightly says "unknown". That is the only complaint of 9410048.
- In 9410057 it counted five sites that were cut off from the other two as gone. In `three-old`, `five-old` and `six-old` it counts the cluster as healthy 10 s after the fault.
- From 9410054 on, Rule 4 sets the exit status only for answers that no update can change. From 9410049 on the lab's processes, and from 9410057 on the link emulator, get a larger share of the cores.

Not run at all: `septet-check`, `large`, `loss`, `blackhole`, `bridges`, `unplug`, `together`, `status`, `strict`, `world-far`, `world-restart` and `world-hostile`.

The controls worked: without fences the judge found 15,093 stale answers (9410000), and it found all four violations that `doctor` planted in the record of 9410001.

## Every run

The slowest update is of those sent to all sites with at most two faults. The last column counts the broken tests of each kind, without those that are chosen or beyond DNSSEC.
`queries` are those that were refused, marked, late or lost. `brief`, `user` and `rule 1` to `rule 3` are stale answers and falling serials. The `safe` complaints from 5bca6d5 on are bug 60 (`renewal`),
updates that got no outcome (`five-old`, `six-old`), and the check's own error in 9410053. In 9410039 a stalled site's last transfer lacked three acknowledged updates, which the export had.

| Seed | Commit | Scenario | Slowest update, s | Result |
|---|---|---|--:|---|
| 9410000 | 91a8ce8 | `control` | 0.45 | brief 28, other 101, rule 1 16,423, rule 2 2,698, rule 3 1,064, rule 5 826, safe 28,978, user 6,179 |
| 9410001 | 91a8ce8 | `smoke` | 0.43 | brief 5, other 136, rule 3 172 |
| 9410002 | 91a8ce8 | `orders` | 1.38 | brief 348, other 357, rule 1 1,136, rule 3 286 |
| 9410003 | 91a8ce8 | `two` | 0.74 | brief 5,507, other 2,890, queries 29, rule 1 15,708, rule 2 5,444, rule 3 2,576, rule 5 1,810, user 1,873 |
| 9410004 | 91a8ce8 | `stock` | 0.82 | brief 1,742, other 681, queries 538, rule 1 3,706, rule 2 156, rule 3 278, rule 4 818, rule 5 3,773, safe 24, user 193 |
| 9410005 | 91a8ce8 | `rescue` | 1.40 | brief 4, other 1,026, queries 1, rule 3 446, rule 4 1,201 |
| 9410006 | 91a8ce8 | `split` | 38.71 | brief 965, late updates 1,422, other 18,398, queries 15,769, rule 1 1,714, rule 2 6,356, rule 3 81, rule 4 13,457, rule 5 6,059, user 8,812 |
| 9410007 | 91a8ce8 | `rollback` |  | held |
| 9410008 | 91a8ce8 | `replace` | 1.72 | brief 559, other 1,125, queries 1,488, rule 1 841, rule 2 43, rule 3 278, rule 4 353, user 134 |
| 9410009 | 91a8ce8 | `registrars` |  | could not set its scene |
| 9410010 | 91a8ce8 | `thief` | 0.42 | brief 1, other 252, rule 3 427, safe 3 |
| 9410011 | 91a8ce8 | `long-outage` | 0.60 | brief 26, other 1,641, queries 8, rule 3 1,469, rule 4 21,589, user 3 |
| 9410012 | 91a8ce8 | `full-disk` | 2.52 | brief 25,455, late updates 160, other 1,888, queries 746, rule 1 96,406, rule 2 61, rule 3 2,382, rule 4 6, user 428 |
| 9410013 | 91a8ce8 | `stranger` | 2.39 | brief 519, late updates 99, queries 589, rule 1 925, rule 3 283 |
| 9410014 | 91a8ce8 | `old-disk` | 0.40 | brief 379, other 258, rule 1 971, rule 2 394, rule 3 280, user 453 |
| 9410015 | 91a8ce8 | `renewal` | 0.31 | brief 5, other 111, queries 5, rule 1 11, rule 3 221, safe 1,418 |
| 9410016 | 91a8ce8 | `liars` | 7.05 | brief 11,622, late updates 7,216, other 2,431, queries 38,378, rule 1 18,153, rule 2 2,143, rule 3 603, rule 4 480, rule 5 1,046, user 2,683 |
| 9410017 | 91a8ce8 | `many` | 1.30 | brief 1,210, late updates 650, other 8,341, queries 2,367, rule 1 1,809, rule 2 3,050, rule 3 984, rule 4 1,056, rule 5 3,673, user 3,438 |
| 9410018 | 91a8ce8 | `power` | 0.29 | brief 3, other 3,092, rule 2 122, rule 3 1,689, rule 4 18, user 312 |
| 9410019 | 91a8ce8 | `registrars` | 0.79 | brief 400, other 591, rule 1 649, rule 3 453, safe 8, user 1 |
| 9410020 | 91a8ce8 | `three-old` | 0.09 | late updates 27, other 153, queries 18,579, rule 2 59, rule 3 122, rule 4 1,673, safe 963, user 95 |
| 9410021 | 91a8ce8 | `six-old` | 0.08 | brief 3, late updates 30, other 154, queries 18,592, rule 2 83, rule 3 118, rule 4 920, safe 964, user 72 |
| 9410022 | 91a8ce8 | `split` | 30.11 | brief 809, late updates 2,096, other 2,122, queries 20,506, rule 1 1,147, rule 2 3,304, rule 3 62, rule 4 7,335, rule 5 6,114, user 6,008 |
| 9410023 | 91a8ce8 | `clocks` | 0.55 | brief 23, other 1,487, queries 1,453, rule 3 2,063 |
| 9410024 | 91a8ce8 | `race` | 6.07 | brief 8,251, late updates 14,313, other 4,946, queries 13,968, rule 1 12,081, rule 2 406, rule 3 275, rule 4 391, rule 5 3,204, user 777 |
| 9410025 | 493d16b | `smoke` | 0.61 | other 212 |
| 9410026 | 493d16b | `split` | 14.41 | brief 69, late updates 1,807, other 1,544, queries 15,744, rule 1 69, rule 2 1,140, rule 4 4,620, rule 5 6,120, user 2,036 |
| 9410027 | 493d16b | `full-disk` | 0.40 | brief 27,939, other 980, rule 1 121,531 |
| 9410028 | 493d16b | `thief` | 0.32 | other 146, safe 3 |
| 9410029 | c5d2e83 | `race` | 11.49 | brief 10,742, late updates 9,149, other 56, queries 19,451, rule 1 17,364, rule 2 1,590, rule 4 1,191, rule 5 5,905, user 2,324 |
| 9410030 | c5d2e83 | `split-light` | 0.28 | queries 805, rule 2 38, rule 4 2,944, rule 5 6,114, user 41 |
| 9410031 | c5d2e83 | `registrars` | 1.19 | brief 363, rule 1 582, safe 8, user 2 |
| 9410032 | c5d2e83 | `stampede` | 13.59 | brief 109, late updates 49,554, other 10, queries 8,102, rule 1 175, user 3 |
| 9410033 | c5d2e83 | `race` | 4.15 | brief 8,049, late updates 8,383, other 20, queries 10,127, rule 1 12,467, rule 2 576, rule 5 5,238, user 1,592 |
| 9410034 | c5d2e83 | `race-light` | 0.82 | brief 1,723, rule 1 3,995, rule 2 113, rule 5 3,430, user 11 |
| 9410035 | 502c0ca | `flooders` | 33.98 | brief 7,955, late updates 5,604, other 68, queries 48,647, rule 1 11,677, rule 2 2,072, rule 4 1,618, rule 5 1,089, user 3,910 |
| 9410036 | 502c0ca | `liars` | 3.30 | brief 4,895, late updates 1,047, other 11, queries 18,511, rule 1 6,776, rule 2 717, rule 4 449, rule 5 1,039, user 1,060 |
| 9410037 | 502c0ca | `registrars` | 1.44 | brief 477, queries 1, rule 1 752 |
| 9410038 | 502c0ca | `slow-leaders` | 4.71 | brief 4,213, late updates 1,573, other 25, queries 12,686, rule 1 4,721, rule 2 416, user 1,072 |
| 9410039 | 502c0ca | `flooders-light` | no outcome | brief 1,607, late updates 1,554, other 126, queries 50,519, rule 1 2,682, rule 2 670, rule 4 1,885, rule 5 590, safe 910, user 931 |
| 9410040 | 2ffed07 | `rollback` |  | held |
| 9410041 | 2ffed07 | `short-signature` | 0.04 | late updates 5, safe 5 |
| 9410042 | 2ffed07 | `long-step` | 0.06 | late updates 1, safe 820 |
| 9410043 | 2ffed07 | `liars-light` | 1.38 | brief 3, other 1, queries 488, rule 1 6, rule 2 91, rule 4 438, rule 5 655, user 171 |
| 9410044 | 2ffed07 | `clocks` | 0.57 | queries 1,527, rule 4 17, user 1 |
| 9410045 | 93d0ff2 | `thief` | 0.56 | held |
| 9410046 | 91a8ce8 | `flooders` | 58.57 | brief 10,605, late updates 4,903, other 885, queries 82,695, rule 1 17,766, rule 2 5,287, rule 3 11, rule 4 1,754, rule 5 593, user 4,848 |
| 9410047 | 93d0ff2 | `short-signature` | 0.06 | held |
| 9410048 | 93d0ff2 | `long-step` | 0.06 | safe 30 |
| 9410049 | 93d0ff2 | `flooders-light` | 14.61 | brief 1,097, late updates 851, other 19, queries 23,309, rule 1 1,401, rule 2 451, rule 4 1,472, rule 5 583, user 1,236 |
| 9410050 | 91a8ce8 | `flooders-light` | 2.05 | brief 102, late updates 7, other 81, queries 1,209, rule 1 82, rule 2 99, rule 3 576, rule 4 865, rule 5 613, user 253 |
| 9410051 | 5bca6d5 | `split` | 37.08 | late updates 1,948, other 65, queries 49,393, rule 4 44,387 |
| 9410052 | 5bca6d5 | `two` | 0.45 | held |
| 9410053 | e7db546 | `stock` | 0.77 | other 1, queries 1,812, rule 4 3,265, safe 22 |
| 9410054 | e7db546 | `many` | 11.70 | late updates 4,092, other 115, queries 76,395, rule 4 7,430 |
| 9410055 | 5096f91 | `guard-handover` | 0.80 | held |
| 9410056 | 0e9f9fc | `many` | 31.48 | late updates 3,851, other 188, queries 87,685, rule 4 3,168 |
| 9410057 | 0e9f9fc | `many-light` | 0.44 | other 1, queries 11 |
| 9410058 | 3c94ce1 | `rescue` | 0.94 | held |
| 9410059 | 3c94ce1 | `rollback` |  | held |
| 9410060 | 3c94ce1 | `renewal` | 0.88 | queries 4, safe 379 |
| 9410061 | e752e2c | `power` | 0.91 | other 1, queries 169, rule 4 48 |
| 9410062 | e752e2c | `three-old` | 0.16 | late updates 35, other 6, queries 19,863, rule 4 47 |
| 9410063 | e752e2c | `five-old-light` | no outcome | late updates 431, other 164, queries 41,849, rule 4 394, safe 959 |
| 9410064 | e752e2c | `six-old-light` | no outcome | late updates 433, other 165, queries 42,315, rule 4 205, safe 959 |
| 9410065 | e752e2c | `liars` | 0.93 | queries 13 |
| 9410066 | e752e2c | `old-disk` | 0.45 | held |
| 9410067 | e752e2c | `full-disk` | 1.86 | other 1, queries 1,472 |
| 9410068 | e752e2c | `power-cuts` |  | held |
| 9410069 | e752e2c | `clocks-light` | 0.49 | held |
| 9410070 | e752e2c | `orders` | 0.87 | held |
| 9410071 | e752e2c | `stock` | 0.57 | other 1, rule 4 12 |
| 9410072 | e752e2c | `long-outage-light` | 0.56 | queries 781, rule 4 555 |
| 9410073 | e752e2c | `replace-light` | 0.49 | held |
| 9410074 | e752e2c | `one-way-light` | 1.39 | late updates 1, queries 153, rule 4 457 |
| 9410075 | e752e2c | `stranger` | 1.56 | late updates 240, queries 1,153 |
| 9410076 | e752e2c | `race-light` | 6.06 | late updates 30,231, other 1, queries 2,634 |
| 9410077 | e752e2c | `guard-pause-light` | 1.10 | queries 4 |
| 9410078 | e752e2c | `world-light` | 2.05 | late updates 1 |
| 9410079 | 3da8b06 | `three-left-light` | 1.13 | other 1, queries 834, rule 4 244 |
| 9410080 | 3da8b06 | `registrars` | 1.50 | queries 592 |
| 9410081 | 3da8b06 | `flooders-light` | 1.90 | queries 12, rule 4 115 |
| 9410082 | 768c2e4 | `split-light` | 0.36 | rule 4 17 |
| 9410083 | 768c2e4 | `many-light` | 0.43 | queries 5, rule 4 23 |
| 9410084 | 0ec48b1 | `power-far-light` | 0.34 | rule 4 4 |
| 9410085 | 0ec48b1 | `flooders-light` | 0.71 | rule 4 3 |
| 9410086 | 364b3db | `two` | 0.35 | held |
| 9410087 | a76516c | `flooders-light` | 0.92 | queries 5, rule 4 32 |
| 9410088 | b76c096 | `many` | 0.55 | queries 2, rule 4 66 |
| 9410089 | a829c26 | `three-old` | 0.08 | late updates 37, other 5, queries 27,277, rule 4 18 |
| 9410090 | a829c26 | `liars` | 0.53 | queries 12 |
