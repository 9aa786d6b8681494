# The promises, checked again

[The check](../experiments/promise-check/README.md) was run against [the 77 promises](../docs/promise-list.md), by someone who wrote none of Septet's code. [An earlier check](promise-check-earlier.md) covers the commits up to a829c26.
Each run had a new seed, but for one that repeats an old failure of [bug 59](bug-59-undiagnosed.md), and all of them are [listed below](#every-run). There were three series.

| Series | Commits | Runs | Updates | Questions | Whole zones | Scenarios |
|---|---|--:|--:|--:|--:|---|
| Seeds up to 9440133 | From 112871e to 6e26486, while fixes kept coming | 94 | 1,843,891 | 19,142,972 | 2,277 | All but `world-cubic` |
| Seeds from 9440200 | 8d60625 alone, as built for a release | 34 | 385,880 | 5,666,939 | 732 | Those for lost data and wrong answers, and some others. None on the map, and none with races, floods, packet loss or a large zone |
| Seeds from 9440300 | e660ed6 in 16 runs, and 701a9e2 in 5 | 21 | 463,871 | 4,630,856 | 489 | Clocks, power cuts, old and full disks, rescues, liars, a race and the map. None with floods, thieves, orders, a rollback or a large zone |

**No one commit was put through all scenarios, and what came after 701a9e2 was not checked.** The third series followed changes to the log's clock, the storing of seals, the rescue, pledges and the guard. Its totals leave out `septet-check` and `power-cuts.py`.

**No verdict was wrong, and no honest site or guard gave a stale or forged answer. Saved updates were lost only in `rollback`, which restores all seven sites from copies.**
The only wrong answers were a guard's expired signatures, and serials that fell during a rescue. Neither showed at 8d60625 or later. The second series found two new bugs, 171 and 172, and the third found 173. All three are refusals.
That is no proof: 8d60625 could give stale answers by bugs [179](bug-179-survivor-denies-saved-updates.md) and [180](bug-180-old-disk-is-up-first.md), and the check found neither.

The check is meant for 10 free cores. The first series had 8, or 6 from seed 9440100 on, and other work often shared them: up to 9440015, in 9440021 and 9440022, and in many of the runs on 6. Its builds had no link-time optimization, and are a little slower than a release.
The second had 10, which it shared with other work, and often with a second run. The third had the same 10, with two or three runs at a time, and builds with 64 codegen units.
The judges were not changed for any. [Their last changes were reviewed](review-of-changed-tests.md#later-changes-to-the-two-checkers), and the controls worked in all three. The third did not repeat `doctor`.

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

## The Rules for serving

They were judged besides the promises, since they choose a right answer over some of those.

| Rule | Verdict |
|---|---|
| 1. Within two faults, no honest site or `fresh` guard gives an answer that lacks a saved update, marked or not | Kept, in 5,832,321 answers, and in 1,276,626 at 8d60625 |
| 2. However many sites have crashed, none answers without an update that it has acknowledged | Kept, in 6,884,932 answers, and in 2,021,354 at 8d60625 |
| 3. A denial waits like any answer that shows the serial | **Broken** during a rescue, by bug 127 (known). Kept at 8d60625 in 736,501 denials, also in three rescues |
| 4. In an outage, three honest sites in reach of each other serve, also without EDNS, and pass `/healthz` | **Broken** by bug 120 when an outage begins, for some tenths of a second when it ends, and at one site by bugs 172 and 173. In between, a few queries were refused on busy cores, and otherwise only what an update under way could change |
| 5. One or two sites that hear nobody refuse | Kept, in 118,607 replies, and in 20,905 at 8d60625. The switch `serve_stale` was not checked |

## Verdicts

*Kept* means that no run broke it, or only through a bug that has since been fixed. *Chosen* means that it is broken on purpose, by those Rules.
Where an open bug of the README breaks it in a case that no scenario plays, the verdict is *broken*, and says "known".

| | Verdict | Evidence |
|---|---|---|
| B1 | **Broken**, bug 40 | A hostile site forged over 9,000 referrals in `liars`. Kept for honest sites, for guards and for all signed records. |
| B2 | Kept | No serial had two values, and no verdict was contradicted. |
| B3 | **Broken**, bug 40 | Kept for honest sites: every whole zone was a prefix. |
| B4 | Kept | In every final export and transfer, also after `many`, `power` and `rescue`. |
| B5 | Kept | Also for the SOA in denials. |
| B6 | **Broken**, bug 25 (known) | Kept in every run, marked answers included. No machine was frozen with its clock. |
| B7 | **Broken**, bug 40 | Over 700 replayed answers in `liars`. |
| B8 | Kept | Within two faults no matching serial fell, in SOA answers or denials. Beyond them, see bug 127. |
| B9 | Kept, as far as a run can show | Two sites that tried to have uncommitted data signed got no signature that a client saw (`forgers`). |
| B10 | Kept, as far as a run can show | In each key period any two sites lacked a summand, and no site's files or memory held the key (`robbery`). |
| B11 | **Broken**, bugs 70, and 49 and 102 (known) | Kept in `two`, `many` and `world-far`, unless the cores were used up. |
| B12 | **Broken**, bugs 70 and 125, and 43 (known) | Kept in `two`, `many`, `split`, `one-way` and `blackhole`. In one run beside two flooders 23 updates were late, on busy cores. |
| B13 | **Broken**, bugs 22 and 125, and 54 (known) | On the map the slowest took 1.97 s with two sites down (`world-far`), 2.09 s with 1% loss, and 2.8 s after a cut (`world`). Kept at 25 ms with 3% loss (`loss`). |
| B14 | **Broken**, bugs 70, and 54 and 57 (known) | Kept in `liars`, `forgers`, `slow-leaders` and `world-hostile`. Late in the first run of `flooders`, whose attackers share the cores, and not in the second. |
| B15 | **Broken**, bugs 70, and 102 (known) | Kept in `race`, with 1,200 attempts a second, since the fix of bug 122. With 5,000 the cores were used up, and the median was 2.7 s (`stampede`). |
| B16 | **Broken**: chosen, and bugs 120, 172 and 173, and 66, 91 and 132 (known) | One or two sites that are alone refuse. So do all for 2 s when an outage begins, and then for what is in doubt. |
| B17 | Kept | `liars`, at full load. |
| B18 | **Broken**, bugs 41, 58 and 111 (known) | Kept in the runs, also beside a thief that fills the disk (`thief`). |
| B19 | Kept in part | With 200,000 delegations in `large`, and beside `bad-chunks` with a small zone in `liars`. The 6 GB were not checked here: see B20. |
| B20 | Kept, by another's measurement | The check has no room for it. Three runs of `septet-lab larkspur` at 112871e saved every update within 285 ms and lost no query ([the figures](../docs/performance.md)). |
| U1 | **Broken**, bug 25 (known) | Kept in every run, but for bug 60. |
| U2 | **Broken**, bug 23 | Kept for old and empty disks at 1, 2, 3, 5 and 6 sites, beside a sound one. Not if all are restored (`rollback`). |
| U3 | **Broken**, bugs 23, and 24 (known) | The same. No fork showed in those runs. |
| U4 | **Broken**, bugs 23, and 24 (known) | In `rollback` all seven are restored, and go on without saved updates. Kept in all other runs. |
| U5 | Kept | Every signature was by the first key, also after a rescue. |
| D1 | **Broken**, bug 60 (known) | Every answer of a site validated. No run stopped for a day. |
| D2 | **Broken**, bug 25 (known) | Kept in every run, also for answers without EDNS in outages. |
| D3 | Kept | Also beside names that a registrar had ground (`registrars`). |
| D4 | **Broken** with four faults, bug 127 (known) | Kept for all values, and at 8d60625 for all serials. |
| D5 | Kept | Also beside two liars. With four sites lost, three marked serials fell at 6e26486 (bug 127), and none at 8d60625. |
| D6 | **Broken**: chosen | Such a site refuses, or in an outage answers without EDNS too, and so with no mark. |
| D7 | **Broken**, bugs 58, 70, 123 and 171 | Refusals beside two flooders on busy cores, one at a guard in `world-hostile`, at sites over 5 s after their return, and at one with a slow disk. |
| D8 | **Broken**, bugs 70 and 124 | Up to 1.1 s just after outages, and longer when the cores were used up. |
| D9 | **Broken**: chosen, and bugs 120, 172 and 173 | As B16. No imported name was denied. |
| D10 | Kept | The two settings are gone. By default no denial's SOA trails and no answer is stale, but answers are marked in an outage. |
| D11 | **Broken**, bug 60 (known) | Kept in the second run of `renewal`, with signatures of 60 s and a stop of 65 s. |
| D12 | **Broken**, bug 176 (known) | `ldns-verify-zone` accepted every export. Unbound validated answers and denials in peace, with two sites cut off, and with four and three left (`stock`). |
| D13 | Kept | No whole zone had half of an update, and no copy brought a value back. |
| D14 | Kept | No honest site contradicted a verdict. |
| D15 | **Broken**, bug 31 (known) | Kept in every run. |
| D16 | Kept | `power`, `power-far` and `power-cuts.py` with its controls. In 9440237 bug 171 ended that script before its last reading was complete. |
| D17 | **Broken**, bugs 70, and 57 and 102 (known) | As B11. The formula was not judged on these cores. |
| D18 | Kept | No update on the map was late without a fault. |
| D19 | **Broken**, bugs 121 and 24 | An update that has expired gets SERVFAIL for ever (`long-step`), and so do all after five old disks. Every other update that was sent again got an outcome. |
| D20 | **Broken**, bug 70 | As B15. Every race had one winner. |
| D21 | **Broken**, bugs 32 and 57 (known) | Beside two hostile registrars no update of another was refused. None was late in 9440119. Seven were in 9440021, on shared cores and before the fix of bug 122. |
| D22 | Kept | Every verdict had its signature, also at handovers. |
| D23 | Kept | Every receipt verified, and no doctored one did. |
| D24 | Kept | Its exit statuses were right. It was late only where all updates were. |
| D25 | Kept | No update that one site had acknowledged was lost. In one run of `stock`, one `nsupdate` in 35 got SERVFAIL, as in the earlier checks. |
| D26 | **Broken**, bug 26 (known) | Kept in `long-step` and `clocks`: no update got NOTAUTH. |
| D27 | Kept | Also beside two liars. |
| D28 | Kept | Also beside two liars. The check did not find [bug 153](bug-153-stale-glue-beyond-a-proofs-room.md), which broke it and is fixed. |
| D29 | Kept | Also beside two liars. |
| D30 | Kept | Also in outages. |
| D31 | **Broken**: chosen, and bugs 45 and 120, and 151 (known) | A guard refuses unless three sites bear the answer out. One that a stranger flooded lost queries over TCP, and none over UDP. |
| D32 | Kept | Every verdict was right, and updates that are signed for 9 s are saved. TSIG was not checked. |
| D33 | Kept | No guard and no status named an honest site or a false rollback. Nobody was on their path. |
| D34 | Kept | Both guards and status reported it (`rollback`). One guard had been down meanwhile. |
| D35 | Kept | No export was torn, or stale without a warning. |
| D36 | Kept | No transfer was torn, and Knot caught up. Sites refused transfers while five or six old disks stopped the log. |
| D37 | **Broken**, bugs 58 and 126, and 161 (known) | Kept in `two`, `together`, `guard-handover` and `guard-pause`. The 0.9 s were not checked. |
| D38 | **Broken**, bugs 70, and 43 (known) | Kept in `many`, `power` and `power-cuts.py`. |
| D39 | Kept | `two`, `old-disk`, `many`. Three old disks heal too, in under 2 s, and five or six do not. |
| D40 | **Broken**: chosen | Such a site refuses. It lost no query, and voted again by itself (`full-disk`). |
| D41 | **Broken**, bugs 172 and 173 | No survivor lost a query (`three-left`, `long-outage`). On full disks one refused them all, until bug 172 was fixed. |
| D42 | Kept | Four bad `site.toml` and three bad releases stopped nothing (`settings`). |
| D43 | **Broken**, bugs 21 and 26 (known) | Kept in `clocks`, with steps from -20 hours to a year. |
| D44 | **Broken**, bug 126 | Otherwise kept in `clocks`. |
| D45 | **Broken**, bugs 58 and 70 | Refusals and late updates beside two flooders, on busy cores. No answer was stale or wrong. |
| D46 | **Broken** for a guard, bug 45 | At the sites none of five connections was closed, and no update took over 0.5 s (`stranger`). |
| D47 | Kept | No summand served in two key periods, and no erased secret was in any file or process 10 s later (`robbery`). |
| D48 | **Broken**, bugs 41 and 111 (known) | Kept in `thief`. |
| D49 | Kept | It missed no site that was gone, and counted no fault at a routine handover. |
| D50 | Kept | `orders`: too few approvals, a withdrawn key, a void order, and repeats, also after a restart of all. An expired order can take effect under bugs 27, 100, 138 and 170, which no scenario plays. |
| D51 | **Broken**, bug 53 (known) | Founding worked every time, and a site was replaced while updates went on (`replace`). |
| D52 | Kept | `rescue`: four sites lost under load, a renewal, and a new founding with the same key and every saved update. |

## What the check itself gets wrong

- In `five-old` and `six-old` it counts the cluster as healthy 10 s after the fault, although the log has stopped for good. It then blames the marks of that outage, and its refusals. In 9440308 the two sound sites refused the serial and a fifth of the names to the end, as they may if a block is in doubt. That block was not looked for.
- In 9440113, `registrars` could not set its scene. Since the fix of bug 31 a site holds the hostile registrars' stock updates back, so they no longer exceeded their share. One of the two now asks for signed verdicts, which are not held back.
- `septet-check` was given too few cores for 300 updates a second in 9440114: its own recorder stood still for up to 1.7 s. That run failed on time alone.
- Beyond two faults the judge holds a marked answer only to what that same site has acknowledged, and does not compare marked serials. It found bug 127 only by the denials without EDNS. For the rescues at 8d60625, a separate script compared all 118,785 serials that sites showed, and for the two later ones all 75,871.
- In an outage the recorder seldom asks for names that were saved just before it. In those five rescues no marked answer was about a saved new name, so it could not find bug 179.
- The only stock resolver that it asks is Unbound, so it could not find [bug 176](bug-176-denials-without-soa.md).
- `world-cubic` cannot be run, since this kernel refuses CUBIC in a network namespace.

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
