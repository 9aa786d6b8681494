# The promises, checked again

[The check](../experiments/promise-check/README.md) was run against [the 77 promises](../crates/check/promise-list.md) at commit e6f5600, by someone who wrote none of Septet's code.
It ran all of `check-all`, with its controls, `five-slow` and `power-cuts.py`, each once. The seeds were 9440600 to 9440659, but for the two that `check-all` fixes.
The first cases of bugs 173, 238 and 270 were run again, and passed. **What came after e6f5600 was checked [only in part](#a-part-of-it-after-the-fixes).**
Later series are in [runbook-scenes](runbook-scenes.md) and [stricter-check](stricter-check.md).

**No verdict was wrong, and no honest site or guard gave a stale or forged answer. Saved updates were lost only in `rollback`, which restores all seven sites from copies.**
The runs of `check` recorded 1,271,707 updates, 13,095,801 questions and 1,442 whole zones. No new bug was identified, and one loss of two queries is undiagnosed.

| Promises | Count |
|---|--:|
| Kept | 33 |
| Broken in these runs | 23 |
| Kept in these runs, or since a fix, but broken by a known bug that they did not show | 19 |
| Not checked | 2 |

The check is meant for 10 free cores. It had 10 to itself, but with two runs at a time, on a machine of 32 whose load was mostly 100 to 400. The build had 64 codegen units.
Failures of time are put down to [bug 70](bug-70-dark-under-overload.md) where the cores were busy and nothing else explains them, which is a judgment and no proof. The judges were not changed, and all controls failed as they must.

## What it found

| Bug | Run | What |
|---|---|---|
| [120](bug-120-refusals-when-an-outage-begins.md) | Every outage that begins at once | The sites refuse everything for a little over 2 s. In `stock`, Unbound gave no answer in 10 s to one question. |
| [246](bug-246-five-sites-with-slow-disks.md) | `five-slow` | Two updates of four were not saved in 10 s. It is since fixed. |
| [22](bug-22-packet-loss.md), [125](bug-125-late-handover-as-far-sites-return.md) | `world` | 353 updates were late, with 1% loss or 2 s after two sites had returned from a cut. |
| [54](bug-54-two-faults-far-apart.md) | `world-hostile` | Two of the very first updates took up to 2.15 s. |
| [123](bug-123-far-site-returns-late.md) | `restarted-candidate` | A site that had been paused for 89 s refused one query for the seal, 5.7 s after it woke. |
| [124](bug-124-late-answers-when-an-outage-ends.md) | `many`, `power`, `strict`, `clocks` | Just after outages, 462 answers were late, and three were refused. The recorder itself stood still for 0.2 to 0.9 s. |
| 70 | `flooders` | After a third site's cut had ended, updates took up to 3.6 s for 12 s, and 717 queries were refused. The cores were about 90% busy. A later run beside another failed likewise, and one that had the cores to itself had no such failure. |
| 70 | `stampede` | With two sites down, updates took up to 3.7 s. The run was alone, and kept 76% of the cores busy. |
| 70 | `septet-check`, 9440622 | For some seconds, updates took up to 2.9 s and answers were late, while the recorder stood still for up to 0.76 s. The same load passed when it was alone (9440422). |
| [59](bug-59-undiagnosed.md) | `stranger` | Both flooded sites lost the same query over TCP. It was not diagnosed. |

Some failures break no promise on the list. In `large` and `blackhole` a transfer was cut off, as [a handover does](../docs/secondaries.md). Three probes of `/healthz` in 31,766 got no reply, in runs with many handovers.
In `slow-votes-hostile`, which has three faults, the first updates took up to 3.3 s.

**Refusals while one link is cut.** In `one-way`, `blackhole` and `bridges`, two sites are down and a link between two others is cut. The judge then counts a few dozen refusals against Rule 4, 2 to 7 s after the cut.
The records show that the other three went on saving updates for about 5 s, while the two acknowledged them some 3 s later. The three refused names whose updates were under way, or had been saved since the cut,
up to 4.5 s before. A site that has stalled serves its newest sealed version, and must refuse what it has acknowledged beyond that. The judge allows only 1 s for this.
So these look like the refusals of what is in doubt, which are chosen. Only some of them were traced to an update. In the simulator, under a light load, the same cut cost no such refusal in 12 runs.

## The Rules for serving

They were judged besides the promises, since they choose a right answer over some of those.

| Rule | Verdict |
|---|---|
| 1. Within two faults, no honest site or `fresh` guard gives an answer that lacks a saved update, marked or not | Kept, in 4,073,840 answers |
| 2. However many sites have crashed, none answers without an update that it has acknowledged | Kept, in 4,740,434 answers |
| 3. A denial waits like any answer that shows the serial | Kept, in 1,832,043 denials |
| 4. In an outage, three honest sites in reach of each other serve, also without EDNS, and pass `/healthz` | **Broken** by bug 120 when an outage begins, and for a moment when it ends. Over 2 s from any change, sites refused 147 of 240,017 queries that the judge took to be in no doubt |
| 5. One or two sites that hear nobody refuse | Kept, in 62,590 replies. The switch `serve_stale` was not checked |

Beyond two faults the judge holds a marked answer only to what that same site has acknowledged. So the records were also put to the new `marked.py`, which holds every answer to every saved update of its name, and to every earlier serial.
It found nothing in 4,371,049 answers, 69,211 of them marked, nor in 4,781,187 serials, 297,402 of them marked. It failed the control, as it must.

## Verdicts

*Known* means that no run broke the promise in that way, but that an open bug does. *Chosen* means that it is broken on purpose, by those Rules. The later runs changed only what the table says.

| | Verdict | Bugs | Evidence |
|---|---|---|---|
| B1 | **Broken** | 40 | A hostile site forged 9,406 referrals in `liars`. Kept for honest sites, for guards and for all signed records. |
| B2 | Kept | | No serial had two values, and no verdict was contradicted. |
| B3 | **Broken** | 40 | By a hostile site's replays. Every whole zone of an honest site was a prefix. |
| B4 | Kept | | In every final export and transfer, also after `many`, `power` and `rescue`. |
| B5 | Kept | | Also for the SOA in denials. |
| B6 | **Broken**, known | 25 | Kept in every run, marked answers included. No machine was frozen with its clock. |
| B7 | **Broken** | 40 | 742 replayed answers in `liars`. |
| B8 | Kept | | No serial of an honest site or the `fresh` guard fell, marked or not, in SOA answers or denials. |
| B9 | Kept | | As far as a run can show. Two sites that tried to have uncommitted data signed got no signature that a client saw (`forgers`). |
| B10 | Kept | | As far as a run can show. Any two sites lacked a summand of each key period, and no file or process held the key (`robbery`). |
| B11 | **Broken** | 70; known 49, 181 | With two sites down in `stampede`, and in `five-slow` by bug 246, which is since fixed. Kept in `two` and `world-far`. |
| B12 | **Broken** | 70, 125 | 824 updates in `flooders`, and some in `world` 2 s after a cut. Kept in `many`, `split`, `one-way`, `bridges` and `blackhole`. |
| B13 | **Broken** | 22, 125 | 353 updates took up to 2.8 s in `world`, with 1% loss or just after a cut. Kept there while two sites were down, and at 25 ms with 3% loss. |
| B14 | **Broken** | 54, 70; known 57 | Up to 3.6 s in `flooders`, and 2.15 s for two updates in `world-hostile`. Kept in `liars`, `forgers` and `slow-leaders`. |
| B15 | **Broken** | 70 | Kept in `race`, with 1,200 attempts a second. With 5,000, 4% were late (`stampede`). |
| B16 | **Broken** | chosen, 120; known 173 | One or two sites that are alone refuse. So do all for 2 s when an outage begins, and then for what is in doubt. |
| B17 | Kept | | `liars`, at full load. |
| B18 | **Broken**, known | 41, 111, 272 | Kept in the runs, also in `thief`. |
| B19 | Not checked | | Not with 6 GB. Kept with 200,000 delegations in `large`, and beside `bad-chunks` with a small zone in `liars`. |
| B20 | Not checked | | The check has no room for it. [The measurements](../docs/performance.md) are of 112871e. |
| U1 | **Broken**, known | 25 | Kept in every run. |
| U2 | **Broken** | 23 | In `rollback`. Kept for old and empty disks at 1, 2, 3, 5 and 6 sites, beside a sound one. |
| U3 | **Broken** | 23 | The same. No fork showed in the other runs. |
| U4 | **Broken** | 23 | In `rollback` all seven are restored, and go on without saved updates. Kept in all other runs. |
| U5 | Kept | | Every signature was by the first key, also after a rescue. |
| D1 | **Broken**, known | 60 | Every answer of a site validated. No run stopped for a day. |
| D2 | **Broken**, known | 25 | Kept in every run, also for answers without EDNS in outages. |
| D3 | Kept | | Also beside names that a registrar had ground (`registrars`). |
| D4 | **Broken**, known | 127 | Kept in every run, `rescue` included. |
| D5 | Kept | | Also beside two liars. |
| D6 | **Broken** | chosen | Such a site refuses, or in an outage answers without EDNS too, and so with no mark. |
| D7 | **Broken** | 70, 123; known 58 | Refusals in `flooders`, and one in `restarted-candidate`. |
| D8 | **Broken** | 59, 70, 124 | Up to 1.1 s in `many`, `power`, `strict` and `flooders`, and 1.5 s in `stampede`. Two queries were lost in `stranger`. |
| D9 | **Broken** | chosen, 120; known 173 | As B16. No imported name was denied. |
| D10 | Kept | | The two settings are gone. By default no denial's SOA trails and no answer is stale, but answers are marked in an outage. |
| D11 | **Broken**, known | 60 | Kept in `renewal`, with signatures of 60 s and a stop of 65 s. |
| D12 | **Broken**, known | 176 | `ldns-verify-zone` accepted the export of every run, and Unbound called nothing bogus (`stock`). |
| D13 | Kept | | No whole zone had half of an update, and no copy brought a value back. |
| D14 | Kept | | No honest site contradicted a verdict. |
| D15 | **Broken**, known | 31 | Kept in every run. |
| D16 | Kept | | `power`, `power-far`, and 59 cuts in `power-cuts.py`. |
| D17 | **Broken** | 70 | As B11 and B14. The formula was not judged on these cores. |
| D18 | Kept | | No update on the map was late without a fault. |
| D19 | **Broken** | 24, 121 | An update that has expired gets SERVFAIL for ever (`long-step`), and so do all after five or six old disks. Every other got an outcome. |
| D20 | **Broken** | 70 | Attempts took up to 3.7 s in `stampede`. Every race had one winner. |
| D21 | **Broken**, known | 32, 57 | Beside two hostile registrars no update of another was refused or late. |
| D22 | Kept | | Every verdict had its signature, also at handovers. |
| D23 | Kept | | Every receipt verified, and no doctored one did. |
| D24 | **Broken** | 22, 70 | Its exit statuses were right. It was late 17 times, where other updates were too. |
| D25 | **Broken**, known | 272 | All 35 worked, and no update that one site had acknowledged was lost. |
| D26 | **Broken**, known | 26 | Kept in `long-step` and `clocks`: no update got NOTAUTH. |
| D27 | Kept | | Also beside two liars. |
| D28 | Kept | | Also beside two liars. |
| D29 | Kept | | Also beside two liars. |
| D30 | Kept | | Also in outages. |
| D31 | **Broken** | chosen, 70, 120; known 340 | A guard refuses unless three sites bear the answer out. Three answers took 2.1 s in `power`. |
| D32 | Kept | | Every verdict was right, and updates that are signed for 9 s are saved. TSIG was not checked. |
| D33 | Kept | | No guard and no status named an honest site or a false rollback. Nobody was on their path. |
| D34 | Kept | | Both guards and status reported it (`rollback`). One guard had been down meanwhile. |
| D35 | Kept | | No export was torn, or stale without a warning. |
| D36 | Kept | | No transfer was torn, and Knot caught up. Sites refused transfers while five or six old disks stopped the log. |
| D37 | **Broken**, known | 70 | Kept in `two`, `together`, `guard-handover`, `guard-pause`, `handover-clocks` and `world-far`. The 0.9 s were not checked. |
| D38 | **Broken**, known | 43, 70 | Broken in `five-slow` by bug 246, and kept there since its fix. Kept in `many`, `power`, `power-cuts.py` and `septet-check --disasters`. |
| D39 | Kept | | `two`, `old-disk` and `many`. Three old disks healed too, and five or six do not. |
| D40 | **Broken** | chosen | Such a site refuses. It lost no query, and voted again by itself (`full-disk`). |
| D41 | **Broken**, known | 173 | No survivor lost a query, and the first case of that bug passed. |
| D42 | Kept | | Four bad `site.toml` and three bad releases stopped nothing (`settings`). |
| D43 | **Broken**, known | 21, 26, 233, 234 | Kept in `clocks`, with steps from -20 hours to a year. |
| D44 | Kept | | `clocks` and `handover-clocks`. |
| D45 | **Broken** | 70; known 58 | As B14 and D7, in `flooders`. No answer was stale or wrong. |
| D46 | **Broken**, known | 45 | In `stranger` none of five connections was closed, no update was late, and no guard marked an answer. |
| D47 | Kept | | No summand served in two key periods, and no erased secret was in any file or process (`robbery`). |
| D48 | **Broken**, known | 41, 111 | Kept in `thief`. |
| D49 | Kept | | It missed no site that was gone, and counted no fault at a routine handover. |
| D50 | Kept | | `orders`: too few approvals, a withdrawn key, a void order, and repeats. An expired order can take effect under bugs 27, 100 and 215. |
| D51 | **Broken**, known | 53 | Founding worked every time, and a site was replaced while updates went on (`replace`). |
| D52 | Kept | | `rescue`: four sites lost under load, a renewal, and a new founding with the same key and every saved update. |

## What the check itself gets wrong

- In `five-old` and `six-old` it counts the cluster as healthy 10 s after the fault, although the log has stopped for good. It then blames the marks of that outage, its refusals, and a status that is rightly critical.
- In an outage the recorder seldom asks for names that were saved just before it.
- It is no proof. It did not show the wrong answers that were found by other means at this commit, such as bugs [229](bug-229-halts-across-a-split.md), 351, 360 and 362. At earlier commits it missed 153, 179 and 180.
- The only stock resolver that it asks is Unbound, so it could not find [bug 176](bug-176-denials-without-soa.md).
- `world-cubic` was not run, since this kernel refuses CUBIC in a network namespace.

## Every run

The third column says how busy the 10 cores were, in all and with this run. The last counts the broken tests of each kind, without those that are chosen or beyond DNSSEC. One query can count under two kinds.
"Rule 4, at a change" are refusals within 2 s of the start or end of a fault in an outage, nearly all from bug 120. `control` runs without fences, and must fail.

| Seed | Scenario | Busy, % | Recorder's longest stop, ms | Result |
|--:|---|--:|--:|---|
| 1 | `smoke` | 59, 47 | 0 | held |
| 133295 | `septet-lab sim` | | | held |
| 9440312 | `septet-check --disasters` | | | held |
| 9440324 | `septet-check --disasters full-disks` | | | held |
| 9440422 | `septet-check --updates 300` | | | held |
| 9440600 | `control` | 73, 37 | 0 | rule 1 16,812; rule 2 3,052; rule 3 542; rule 5 831; safe 28,955; user 7,016 |
| 9440601 | `many` | 71, 42 | 332 | late answers 122; rule 4 4; rule 4, at a change 2,009 |
| 9440602 | `power` | 92, 44 | 301 | late answers 31; rule 4, at a change 4 |
| 9440603 | `liars` | 73, 52 | 87 | held |
| 9440604 | `two` | 88, 44 | 86 | held |
| 9440605 | `full-disk` | 71, 53 | 0 | held |
| 9440606 | `one-way` | 61, 39 | 91 | rule 4 67; rule 4, at a change 1,364 |
| 9440607 | `race` | 82, 48 | 136 | held |
| 9440608 | `world` | 79, 36 | 83 | late updates 353 |
| 9440609 | `blackhole` | 76, 35 | 128 | other 1; rule 4 6; rule 4, at a change 1,323 |
| 9440610 | `flooders` | 84, 52 | 214 | late answers 1,373; late updates 2,432; marked or refused 717; other 2; refused 717; rule 4, at a change 261 |
| 9440611 | `clocks` | 76, 50 | 215 | rule 4 3 |
| 9440612 | `loss` | 76, 40 | 67 | held |
| 9440613 | `guard-handover` | 70, 34 | 85 | held |
| 9440614 | `long-outage` | 75, 37 | 0 | rule 4 12; rule 4, at a change 1,290 |
| 9440615 | `three-old` | 79, 47 | 112 | held |
| 9440616 | `five-old` | 70, 31 | 0 | late updates 28; marked or refused 14,743; no outcome 963; other 16; refused 1,186 |
| 9440617 | `unplug` | 77, 40 | 93 | held |
| 9440618 | `bridges` | 74, 34 | 58 | rule 4 16; rule 4, at a change 1,152 |
| 9440619 | `world-restart` | 69, 27 | 0 | held |
| 9440620 | `large` | 83, 46 | 79 | other 1 |
| 9440621 | `long-step` | 61, 17 | 0 | no outcome 747 |
| 9440622 | `septet-check --updates 300` | | 762 | late answers 1,318; late updates 112 |
| 9440623 | `septet-check --disasters` | | | held |
| 9440624 | `guard-pause` | 83, 35 | 121 | other 1 |
| 9440625 | `slow-leaders` | 77, 49 | 71 | held |
| 9440626 | `world-hostile` | 86, 39 | 112 | late updates 2 |
| 9440627 | `strict` | 87, 41 | 902 | late answers 309; rule 4, at a change 797 |
| 9440629 | `together` | 84, 47 | 85 | other 1 |
| 9440630 | `old-disk` | 66, 34 | 0 | held |
| 9440631 | `status` | 86, 35 | 51 | held |
| 9440632 | `many` | 72, 44 | 223 | rule 4 2; rule 4, at a change 423 |
| 9440633 | `power-far` | 70, 42 | 205 | held |
| 9440634 | `short-signature` | 75, 20 | 0 | held |
| 9440635 | `stampede` | 80, 76 | 347 | late answers 179; late updates 8,541; other 1 |
| 9440636 | `world-far` | 75, 28 | 78 | held |
| 9440637 | `registrars` | 74, 40 | 57 | held |
| 9440638 | `stranger` | 76, 44 | 71 | lost queries 2 |
| 9440639 | `orders` | 61, 29 | 0 | held |
| 9440640 | `replace` | 66, 36 | 0 | held |
| 9440641 | `rescue` | 67, 33 | 64 | rule 4 3; rule 4, at a change 391 |
| 9440642 | `rollback` | | | held |
| 9440643 | `renewal` | 62, 18 | 0 | held |
| 9440644 | `thief` | 71, 46 | 0 | held |
| 9440645 | `stock` | 72, 28 | 53 | other 1; rule 4 10; rule 4, at a change 794 |
| 9440646 | `split` | 72, 35 | 144 | rule 4 1; rule 4, at a change 1,680 |
| 9440647 | `six-old` | 66, 36 | 0 | late updates 27; marked or refused 14,890; no outcome 964; other 16; refused 606 |
| 9440648 | `three-left` | 60, 25 | 0 | rule 4, at a change 433 |
| 9440649 | `still` | 62, 20 | 50 | rule 4 22; rule 4, at a change 7,133 |
| 9440650 | `settings` | 75, 42 | 0 | held |
| 9440651 | `robbery` | 60, 32 | 0 | held |
| 9440652 | `forgers` | 79, 50 | 60 | rule 4 1; rule 4, at a change 43 |
| 9440653 | `restarted-candidate` | 52, 26 | 50 | marked or refused 1; refused 1 |
| 9440654 | `restarted-beside-liars` | 58, 42 | 0 | held |
| 9440655 | `handover-clocks` | 82, 42 | 89 | held |
| 9440656 | `slow-votes` | 80, 37 | 55 | held |
| 9440657 | `slow-votes-hostile` | 68, 38 | 0 | late updates 59 |
| 9440658 | `five-slow` | | | two updates of four not saved in 10 s |
| 9440659 | `power-cuts.py` | | | held |

## A part of it, after the fixes

The scenarios closest to the later fixes were run with new seeds from 9440700, each seed once, in 39 runs. Each of four commits was built from a clean tree, and its binaries copied aside. **What came after f3991fd was not run.**

- 513fffd undoes the fix of bug 176, and has those of 246, 271, 300 and 301, and most of that of 272.
- 4811f02 adds those of 350, 351 and 360 to 362.
- 3f37d10 adds those of 320 to 322, and the rest of that of 272.
- f3991fd adds that of 363.

**No verdict was wrong, no honest site or guard gave a stale or forged answer, and saved updates were lost only in `rollback`.** `marked.py` found nothing either. The judges were not changed, and no control was run but that of `power-cuts.py`.
`five-slow` held twice, and `septet-check --disasters` passed. `flooders` had late updates and refusals beside another run (9440713), and none but those of bug 120 when it was alone (9440740).
The other refusals in outages came within about 2 s of a change, where the first of each kind were read. In `stock`, Unbound again gave no answer to one question as the outage began, and every `nsupdate` worked.
In `six-old` the sites refused 14% of the queries after the log had stopped, against 2% at e6f5600. The first were for the SOA, so the serial was probably in doubt, but that was not looked into.

| Seed | Scenario | Commit | Busy, % | Recorder's longest stop, ms | Result |
|--:|---|---|--:|--:|---|
| 9440700 | `five-slow` | 513fffd | | | held |
| 9440701 | `split` | 513fffd | 49, 34 | 65 | rule 4, at a change 1,597 |
| 9440702 | `three-left` | 513fffd | 52, 21 | 109 | rule 4 4; rule 4, at a change 421 |
| 9440703 | `stock` | 513fffd | 62, 28 | 89 | other 1; rule 4 5; rule 4, at a change 729 |
| 9440704 | `long-outage` | 513fffd | 62, 37 | 53 | rule 4 2; rule 4, at a change 1,170 |
| 9440705 | `world-far` | 513fffd | 63, 29 | 0 | held |
| 9440706 | `guard-handover` | 513fffd | 75, 37 | 0 | held |
| 9440707 | `together` | 513fffd | 84, 45 | 56 | held |
| 9440708 | `old-disk` | 513fffd | 63, 35 | 0 | held |
| 9440709 | `three-old` | 513fffd | 87, 45 | 0 | rule 4, at a change 55 |
| 9440710 | `slow-votes` | 513fffd | 68, 39 | 0 | held |
| 9440711 | `still` | 513fffd | 58, 19 | 0 | rule 4 34; rule 4, at a change 7,139 |
| 9440712 | `power-far` | 513fffd | 78, 37 | 156 | held |
| 9440713 | `flooders` | 513fffd | 84, 52 | 94 | late answers 1,327; late updates 369; marked or refused 779; other 3; refused 779; rule 4 36; rule 4, at a change 318 |
| 9440714 | `many` | 513fffd | 68, 40 | 126 | rule 4 3; rule 4, at a change 1,964 |
| 9440720 | `three-old` | 4811f02 | 84, 38 | 94 | rule 4, at a change 28 |
| 9440721 | `five-old` | 4811f02 | 68, 28 | 57 | late updates 26; marked or refused 14,756; no outcome 964; other 14 |
| 9440722 | `rescue` | 4811f02 | 60, 35 | 0 | rule 4, at a change 423 |
| 9440723 | `power-cuts.py` | 4811f02 | | | held |
| 9440724 | `rollback` | 4811f02 | | | held |
| 9440725 | `old-disk` | 4811f02 | 59, 34 | 0 | held |
| 9440726 | `power` | 4811f02 | 79, 52 | 159 | rule 4, at a change 388 |
| 9440727 | `six-old` | 4811f02 | 86, 28 | 0 | late updates 27; marked or refused 14,987; no outcome 964; other 16; refused 4,968 |
| 9440728 | `restarted-beside-liars` | 4811f02 | 77, 34 | 0 | held |
| 9440729 | `liars` | 4811f02 | 68, 48 | 66 | rule 4, at a change 6 |
| 9440740 | `flooders` | 3f37d10 | 63, 64 | 0 | rule 4, at a change 256 |
| 9440741 | `septet-check --disasters` | 3f37d10 | | | held |
| 9440742 | `five-slow` | 3f37d10 | | | held |
| 9440743 | `split` | 3f37d10 | 61, 35 | 101 | rule 4, at a change 1,768 |
| 9440744 | `stock` | 3f37d10 | 64, 28 | 0 | other 1; rule 4 2; rule 4, at a change 767 |
| 9440745 | `clocks` | 3f37d10 | 79, 54 | 82 | held |
| 9440746 | `thief` | 3f37d10 | 87, 35 | 0 | held |
| 9440747 | `guard-handover` | 3f37d10 | 76, 34 | 0 | held |
| 9440748 | `together` | 3f37d10 | 82, 51 | 0 | held |
| 9440749 | `three-left` | 3f37d10 | 49, 26 | 71 | rule 4 3; rule 4, at a change 411 |
| 9440750 | `power-cuts.py` | 3f37d10 | | | held |
| 9440760 | `three-old` | f3991fd | 82, 45 | 78 | rule 4, at a change 86 |
| 9440761 | `split` | f3991fd | 75, 35 | 228 | rule 4 7; rule 4, at a change 1,540 |
| 9440762 | `old-disk` | f3991fd | 73, 36 | 78 | held |

## Earlier series

[The whole check at 0f9596c](promise-check-0f9596c.md) found bugs 270 to 272. [Three series before it](promise-check-runs.md) are listed apart, and [a still earlier check](promise-check-earlier.md) covers the commits up to a829c26.
