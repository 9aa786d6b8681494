# The promise check at 0f9596c

[A later check](promise-check.md) has the present verdicts.

[The check](../experiments/promise-check/README.md) was run against [the 77 promises](../crates/check/promise-list.md) at commit 0f9596c, by someone who wrote none of Septet's code.
It ran all of `check-all`, with its controls, and `power-cuts.py`, each once. The seeds were 9440400 to 9440453, but for the two that `check-all` fixes. **What came after 0f9596c was checked [only in part](#a-part-of-it-after-the-fixes).**

**No verdict was wrong, and no honest site or guard gave a stale or forged answer. Saved updates were lost only in `rollback`, which restores all seven sites from copies.**
The runs of `check` recorded 1,158,476 updates, 11,936,330 questions and 1,316 whole zones. There were two new bugs, and both are refusals.

| Promises | Count |
|---|--:|
| Kept | 33 |
| Broken in these runs | 26 |
| Kept in these runs, but broken by a known bug that they did not show | 16 |
| Not checked | 2 |

The check is meant for 10 free cores. It had 10, with two or three runs at a time, and compilers that often took the rest: the machine's load was mostly 100 to 300, on 32 cores. The build had 64 codegen units.
So failures of time are put down to [bug 70](bug-70-dark-under-overload.md) where nothing else explains them, which is a judgment and no proof. The judges were not changed, and all controls failed as they must.

## What it found

| Bug | Run | What |
|---|---|---|
| [270](bug-270-restarted-survivor-withdraws-its-pledge.md), new | 9440422 | In an outage, a site withdrew its pledge for 0.4 s, 5 s after its restart. The survivors refused meanwhile. |
| [271](bug-271-guard-gives-up-on-far-sites.md), new | `world-far` | At the end of a key period, a guard refused one query and marked one, while five sites served. |
| [173](bug-173-refusal-as-a-held-up-replica-restarts.md) | 9440423 | Five wardens restarted their held-up replicas within 0.1 s, and sites refused 14 queries, the first 0.4 s later. |
| [120](bug-120-refusals-when-an-outage-begins.md) | Every outage that begins at once | The sites refuse everything for a little over 2 s. In `stock`, Unbound gave no answer in 10 s to the one question that it was asked at that moment. |
| [126](bug-126-handover-with-a-wrong-clock.md) | `clocks` | A site whose clock differed from the others' refused 30 queries, in the same second as in earlier runs. |
| [123](bug-123-far-site-returns-late.md) | `large` | A site with an old disk still refused just over 5 s after its cut had ended. |
| [22](bug-22-packet-loss.md) | `world` | With 1% loss, 127 updates were late. |
| [45](bug-45-strangers-at-a-guard.md) | `stranger` | In three seconds, a flooded guard lost three queries over TCP, and 44 updates through it were late. The cores were 93% busy. |
| [58](bug-58-refusals-beside-two-hostile-sites.md) | `forgers` | Honest sites refused 39 queries in one second, with the cores 87% busy. |
| [70](bug-70-dark-under-overload.md), [124](bug-124-late-answers-when-an-outage-ends.md) | `many`, 9440401 | After an outage, updates took over 4 s, and 1,361 answers were late. The cores were 84% busy, and the recorder itself stood still for 0.36 s. |
| 70 | `renewal` | With two sites down and three handovers under way, sites refused 110 queries, and four updates were late. The run had 1.4 of its cores. |
| 70 | `long-outage` | Five held-up recoveries ended together, 2 s after the outage, and the sites refused for 1.7 s. The cores were 74% busy. In the simulator four such recoveries cost no refusal, in eight seeds. |
| 70 | `stampede` | With 89% of the cores busy, nearly all with this run, updates took up to 4.1 s, and two queries were lost. |

Some failures break no promise on the list. In `large` a handover cut a transfer off, [as documented](../docs/secondaries.md). In `together` one probe of `/healthz` in 742 got no reply, at the moment of that site's handover.
In `renewal` the guards refused expired signatures for 5 s after the stop, as they must, and the judge counts that against Rule 4.
In `bridges`, a few refusals came 3 to 6 s after a link was cut in one direction. They were not diagnosed.

## The Rules for serving

They were judged besides the promises, since they choose a right answer over some of those.

| Rule | Verdict |
|---|---|
| 1. Within two faults, no honest site or `fresh` guard gives an answer that lacks a saved update, marked or not | Kept, in 3,669,959 answers |
| 2. However many sites have crashed, none answers without an update that it has acknowledged | Kept, in 4,272,949 answers |
| 3. A denial waits like any answer that shows the serial | Kept, in 1,649,185 denials |
| 4. In an outage, three honest sites in reach of each other serve, also without EDNS, and pass `/healthz` | **Broken** by bug 120 when an outage begins, for a moment when it ends, and by bugs 70, 126, 173 and 270. Over 2 s from any change, sites refused 630 of 219,290 queries that no update under way could affect |
| 5. One or two sites that hear nobody refuse | Kept, in 52,955 replies. The switch `serve_stale` was not checked |

## Verdicts

*Known* means that no run broke the promise, but that a bug which was open at 0f9596c does. *Chosen* means that it is broken on purpose, by those Rules.

| | Verdict | Bugs | Evidence |
|---|---|---|---|
| B1 | **Broken** | 40 | A hostile site forged 9,117 referrals in `liars`. Kept for honest sites, for guards and for all signed records. |
| B2 | Kept | | No serial had two values, and no verdict was contradicted. |
| B3 | **Broken** | 40 | By a hostile site's replays. Every whole zone of an honest site was a prefix. |
| B4 | Kept | | In every final export and transfer, also after `many`, `power` and `rescue`. |
| B5 | Kept | | Also for the SOA in denials. |
| B6 | **Broken**, known | 25 | Kept in every run, marked answers included. No machine was frozen with its clock. |
| B7 | **Broken** | 40 | 720 replayed answers in `liars`. |
| B8 | Kept | | Within two faults no matching serial fell, in SOA answers or denials. |
| B9 | Kept | | As far as a run can show. Two sites that tried to have uncommitted data signed got no signature that a client saw (`forgers`). |
| B10 | Kept | | As far as a run can show. Any two sites lacked a summand of each key period, and no file or process held the key (`robbery`). |
| B11 | **Broken** | 45, 70 | Four updates in `renewal`, 44 through the flooded guard in `stranger`, and many in `stampede`. Kept in `two` and `world-far`. |
| B12 | **Broken** | 70 | 73 updates in one run of `many`. Kept in the other, and in `split`, `one-way`, `bridges` and `blackhole`. |
| B13 | **Broken** | 22 | With 1% loss on the map, 127 updates took up to 2.35 s (`world`). Kept there with two sites down or cut off, and at 25 ms with 3% loss. |
| B14 | **Broken**, known | 54, 57 | Kept in `liars`, `forgers`, `flooders`, `slow-leaders` and `world-hostile`. |
| B15 | **Broken** | 70 | Kept in `race`, with 1,200 attempts a second. With 5,000, 12% were late (`stampede`). |
| B16 | **Broken** | chosen, 120, 173, 270 | One or two sites that are alone refuse. So do all for 2 s when an outage begins, and then for what is in doubt. |
| B17 | Kept | | `liars`, at full load. |
| B18 | **Broken**, known | 41, 111 | Kept in the runs, also in `thief`. |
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
| D7 | **Broken** | 58, 70, 123 | Refusals in `forgers`, `renewal`, `large` and `many`, and five marks in 9440422. |
| D8 | **Broken** | 70, 124 | Up to 0.9 s in `many` and `renewal`, and 2.3 s in `stampede`. |
| D9 | **Broken** | chosen, 120, 173, 270 | As B16. No imported name was denied. |
| D10 | Kept | | The two settings are gone. By default no denial's SOA trails and no answer is stale, but answers are marked in an outage. |
| D11 | **Broken**, known | 60 | Kept in `renewal`, with signatures of 60 s and a stop of 65 s. |
| D12 | **Broken**, known | 176 | `ldns-verify-zone` accepted the export of every run, and Unbound called nothing bogus (`stock`). |
| D13 | Kept | | No whole zone had half of an update, and no copy brought a value back. |
| D14 | Kept | | No honest site contradicted a verdict. |
| D15 | **Broken**, known | 31 | Kept in every run. |
| D16 | Kept | | `power`, `power-far`, and 47 cuts in `power-cuts.py`. |
| D17 | **Broken** | 70 | As B11. The formula was not judged on these cores. |
| D18 | Kept | | No update on the map was late without a fault. |
| D19 | **Broken** | 24, 121 | An update that has expired gets SERVFAIL for ever (`long-step`), and so do all after five or six old disks. Every other got an outcome. |
| D20 | **Broken** | 70 | As B15. Every race had one winner. |
| D21 | **Broken**, known | 32, 57 | Beside two hostile registrars no update of another was refused or late. |
| D22 | Kept | | Every verdict had its signature, also at handovers. |
| D23 | Kept | | Every receipt verified, and no doctored one did. |
| D24 | **Broken** | 70 | Its exit statuses were right. It was late 10 times in 4,656, where other updates were too. |
| D25 | Kept | | All 35 worked, and no update that one site had acknowledged was lost. |
| D26 | **Broken**, known | 26 | Kept in `long-step` and `clocks`: no update got NOTAUTH. |
| D27 | Kept | | Also beside two liars. |
| D28 | Kept | | Also beside two liars. |
| D29 | Kept | | Also beside two liars. |
| D30 | Kept | | Also in outages. |
| D31 | **Broken** | chosen, 45, 120, 271 | A guard refuses unless three sites bear the answer out. A flooded one lost three queries over TCP. |
| D32 | Kept | | Every verdict was right, and updates that are signed for 9 s are saved. TSIG was not checked. |
| D33 | Kept | | No guard and no status named an honest site or a false rollback. Nobody was on their path. |
| D34 | Kept | | Both guards and status reported it (`rollback`). One guard had been down meanwhile. |
| D35 | Kept | | No export was torn, or stale without a warning. |
| D36 | Kept | | No transfer was torn, and Knot caught up. Sites refused transfers while five or six old disks stopped the log. |
| D37 | **Broken** | 126, 271 | Kept in `two`, `together`, `guard-handover` and `guard-pause`. The 0.9 s were not checked. |
| D38 | **Broken**, known | 43, 70 | Kept in `many`, `power`, `power-cuts.py` and `septet-check --disasters`. |
| D39 | Kept | | `two`, `old-disk` and `many`. Three old disks heal too, and five or six do not. |
| D40 | **Broken** | chosen | Such a site refuses. It lost no query, and voted again by itself (`full-disk`). |
| D41 | **Broken** | 173 | No survivor lost a query, but some refused a few in 9440423. |
| D42 | Kept | | Four bad `site.toml` and three bad releases stopped nothing (`settings`). |
| D43 | **Broken**, known | 21, 26 | Kept in `clocks`, with steps from -20 hours to a year. |
| D44 | **Broken** | 126 | Otherwise kept in `clocks`. |
| D45 | **Broken** | 58 | 39 refusals in one second of `forgers`. No answer was stale or wrong. |
| D46 | **Broken** | 45 | At the flooded guard. At the sites none of five connections was closed, and no update was late (`stranger`). |
| D47 | Kept | | No summand served in two key periods, and no erased secret was in any file or process (`robbery`). |
| D48 | **Broken**, known | 41, 111 | Kept in `thief`. |
| D49 | Kept | | It missed no site that was gone, and counted no fault at a routine handover. |
| D50 | Kept | | `orders`: too few approvals, a withdrawn key, a void order, and repeats. An expired order can take effect under bugs 27, 100 and 215. |
| D51 | **Broken**, known | 53 | Founding worked every time, and a site was replaced while updates went on (`replace`). |
| D52 | Kept | | `rescue`: four sites lost under load, a renewal, and a new founding with the same key and every saved update. |

## What the check itself gets wrong

- In `five-old` and `six-old` it counts the cluster as healthy 10 s after the fault, although the log has stopped for good. It then blames the marks of that outage, its refusals, and a status that is rightly critical.
- Beyond two faults the judge holds a marked answer only to what that same site has acknowledged, and does not compare marked serials. It found bug 127 only by the denials without EDNS.
- In an outage the recorder seldom asks for names that were saved just before it.
- It is no proof. At earlier commits it missed the stale answers of bugs [153](bug-153-stale-glue-beyond-a-proofs-room.md), [179](bug-179-survivor-denies-saved-updates.md) and [180](bug-180-old-disk-is-up-first.md).
- The only stock resolver that it asks is Unbound, so it could not find [bug 176](bug-176-denials-without-soa.md).
- `world-cubic` cannot be run, since this kernel refuses CUBIC in a network namespace.

## Every run

The third column says how busy the 10 cores were, in all and with this run. The slowest update is of those sent to all sites with at most two faults.
The last column counts the broken tests of each kind, without those that are chosen or beyond DNSSEC. One query can count under two kinds.
"Rule 4, at a change" are refusals within 2 s of the start or end of a fault in an outage, nearly all from bug 120. `control` runs without fences, and must fail.

| Seed | Scenario | Busy, % | Slowest update, s | Result |
|--:|---|--:|--:|---|
| 1 | `smoke` | 89, 40 | 0.49 | held |
| 133295 | `septet-lab sim` | | | held |
| 9440400 | `control` | 85, 40 | 0.36 | brief 3, rule 1 16,157, rule 2 2,701, rule 3 678, rule 5 824, safe 27,462, user 6,713 |
| 9440401 | `many` | 84, 38 | 0.95 | late answers 1,361, late updates 73, rule 4 42, rule 4, at a change 988 |
| 9440402 | `power` | 95, 43 | 0.23 | rule 4, at a change 59 |
| 9440403 | `liars` | 94, 41 | 0.55 | rule 4, at a change 4 |
| 9440404 | `two` | 96, 35 | 0.66 | held |
| 9440405 | `full-disk` | 84, 51 | 0.46 | held |
| 9440406 | `one-way` | 75, 40 | 0.87 | rule 4 38, rule 4, at a change 1,459 |
| 9440407 | `race` | 76, 51 | 0.65 | held |
| 9440408 | `world` | 70, 35 | 2.35 | late updates 127 |
| 9440409 | `blackhole` | 77, 37 | 0.60 | rule 4 4, rule 4, at a change 1,005 |
| 9440410 | `flooders` | 69, 66 | 0.58 | rule 4 1, rule 4, at a change 234 |
| 9440411 | `clocks` | 95, 43 | 0.46 | rule 4 30 |
| 9440412 | `loss` | 75, 41 | 0.97 | held |
| 9440413 | `guard-handover` | 77, 37 | 0.60 | held |
| 9440414 | `long-outage` | 74, 36 | 0.54 | rule 4 416, rule 4, at a change 1,143 |
| 9440415 | `three-old` | 94, 28 | 0.54 | rule 4, at a change 96 |
| 9440416 | `five-old` | 94, 23 | 0.14 | late updates 29, marked or refused 14,884, no outcome 963, other 14, refused 1,176 |
| 9440417 | `unplug` | 69, 40 | 0.77 | held |
| 9440418 | `bridges` | 77, 38 | 0.48 | rule 4 43, rule 4, at a change 1,137 |
| 9440419 | `world-restart` | 69, 28 | 1.25 | held |
| 9440420 | `large` | 87, 48 | 0.73 | marked or refused 160, other 1, refused 160 |
| 9440421 | `long-step` | 93, 16 | 0.06 | no outcome 748 |
| 9440422 | `septet-check --updates 300` | | 1.85 | late answers 1, marked 5, rule 4 4 |
| 9440423 | `septet-check --disasters` | | 0.65 | rule 4 14 |
| 9440424 | `guard-pause` | 74, 37 | 0.51 | held |
| 9440425 | `slow-leaders` | 57, 58 | 0.48 | held |
| 9440426 | `world-hostile` | 53, 50 | 1.81 | held |
| 9440427 | `strict` | 56, 51 | 0.33 | rule 4 2, rule 4, at a change 930 |
| 9440429 | `together` | 82, 45 | 0.51 | other 1 |
| 9440430 | `old-disk` | 93, 27 | 0.44 | held |
| 9440431 | `status` | 71, 34 | 0.40 | held |
| 9440432 | `many` | 95, 37 | 0.88 | marked or refused 1, refused 1, rule 4 5, rule 4, at a change 1,041 |
| 9440433 | `power-far` | 98, 31 | 0.38 | rule 4, at a change 42 |
| 9440434 | `short-signature` | 96, 17 | 0.07 | held |
| 9440435 | `stampede` | 89, 84 | 4.06 | late answers 447, late updates 24,328, lost queries 2 |
| 9440436 | `world-far` | 70, 31 | 1.84 | marked or refused 2, refused 1 |
| 9440437 | `registrars` | 88, 36 | 1.05 | held |
| 9440438 | `stranger` | 93, 50 | 1.05 | late answers 8, late updates 44, lost queries 3, marked or refused 2, refused 2 |
| 9440439 | `orders` | 86, 26 | 0.58 | held |
| 9440440 | `replace` | 93, 31 | 0.40 | held |
| 9440441 | `rescue` | 83, 31 | 0.40 | rule 4 3, rule 4, at a change 363 |
| 9440442 | `rollback` | | | held |
| 9440443 | `renewal` | 84, 14 | 2.08 | late answers 4, late updates 4, marked or refused 110, refused 110, rule 4 69 |
| 9440444 | `thief` | 95, 30 | 0.37 | held |
| 9440445 | `stock` | 59, 30 | 0.35 | other 1, rule 4, at a change 758 |
| 9440446 | `split` | 72, 35 | 0.34 | rule 4 1, rule 4, at a change 1,649 |
| 9440447 | `six-old` | 95, 24 | 0.14 | late updates 27, marked or refused 14,825, no outcome 964, other 14, refused 592 |
| 9440448 | `three-left` | 61, 26 | 0.13 | rule 4, at a change 385 |
| 9440449 | `still` | 51, 18 | 0.17 | rule 4 23, rule 4, at a change 7,639 |
| 9440450 | `settings` | 77, 40 | 0.42 | held |
| 9440451 | `robbery` | 91, 29 | 0.40 | held |
| 9440452 | `forgers` | 87, 45 | 1.41 | marked or refused 39, refused 39, rule 4 22, rule 4, at a change 103 |
| 9440453 | `power-cuts.py` | | | held |

## A part of it, after the fixes

The scenarios closest to the later fixes were run with the seeds 9440500 to 9440524, each seed once, by someone who wrote none of the code. The judges were not changed.
**No verdict was wrong, no honest site or guard gave a stale or forged answer, and saved updates were lost only in `rollback`.** The runs recorded 386,009 updates and 5,747,440 questions. There were three builds:

- A was an unrecorded state shortly before 94b87ad. It was run by mistake, after a build had failed.
- B was 94b87ad.
- C was 1db5394 with the change of 77e3c2a. It has the fixes of bugs 176, 226 to 228, 240, 241 and 270, but not those of 236 to 238 or 290 to 292. The fix of 176 was [undone](bug-229-halts-across-a-split.md) later.

The first nine runs went three at a time on 10 cores, beside compilers, at a machine load of 150 to 185. They had thousands of late answers, late updates and refusals, and some lost queries.
In `split` the refusals went on for up to 13 s after four sites had returned, and in `liars` a transfer was cut off. The recorder itself stood still for up to 0.8 s, so these are put down to [bug 70](bug-70-dark-under-overload.md), which is a judgment and no proof.
They are far worse than at 0f9596c, and no run compared the two builds under one load. All six scenarios were run on C with new seeds, two at a time and at a load of 45 to 75. Of all that, only eight late answers in `many` were left, which were not diagnosed.

On C the other refusals came within about 2 s of a change in an outage, as with [bug 120](bug-120-refusals-when-an-outage-begins.md). In `stock`, Unbound again gave no answer in 10 s to one question, asked 2 s after the fourth site was lost,
and one `nsupdate` got SERVFAIL at a handover. That is the new [bug 272](bug-272-update-open-at-a-handover.md). Hostile sites forged referrals and replayed answers in `liars`, as before ([bug 40](bug-40-forged-referrals-and-replays.md)).

| Seed | Scenario | Build | Busy, % | Recorder's longest stop, ms | Result |
|--:|---|---|--:|--:|---|
| 9440500 | `rescue` | A | 100, 20 | 263 | late answers 589, late updates 3, marked or refused 76, rule 4 9, rule 4, at a change 353 |
| 9440509 | `split` | A | 100, 24 | 392 | late answers 2,566, late updates 186, marked or refused 19, rule 4 319, rule 4, at a change 1,596 |
| 9440505 | `liars` | A | 100, 29 | 819 | late answers 3,260, late updates 2,362, lost queries 3, marked or refused 558, other 1, rule 4, at a change 17 |
| 9440513 | `rescue` | B | 99, 24 | 518 | late answers 744, marked or refused 477, other 1, rule 4 2, rule 4, at a change 385 |
| 9440515 | `split` | B | 99, 28 | 514 | late answers 2,924, late updates 918, marked or refused 5,377, other 33, rule 4 1,187, rule 4, at a change 1,965 |
| 9440506 | `power-far` | B | 98, 31 | 297 | late answers 505, marked or refused 61, rule 4, at a change 548 |
| 9440514 | `liars` | B | 100, 30 | 726 | late answers 4,555, late updates 3,528, marked or refused 286, other 2, rule 4 7, rule 4, at a change 19 |
| 9440501 | `clocks` | B | 99, 26 | 551 | late answers 10,776, late updates 2,941, lost queries 4, marked or refused 6,509, other 16, rule 4 425, rule 4, at a change 60 |
| 9440510 | `many` | B | 99, 31 | 614 | late answers 6,014, late updates 1,198, lost queries 57, marked or refused 7,042, other 29, rule 4 135, rule 4, at a change 873 |
| 9440507 | `registrars` | B | 94, 38 | 87 | held |
| 9440511 | `orders` | B | 94, 27 | 65 | held |
| 9440502 | `three-left` | B | 95, 20 | 116 | rule 4, at a change 491 |
| 9440516 | `split` | C | 70, 37 | 97 | rule 4, at a change 1,645 |
| 9440517 | `still` | C | 63, 20 | 0 | rule 4 12, rule 4, at a change 7,753 |
| 9440508 | `power-cuts.py`, 8 rounds | C | | | held |
| 9440518 | `many` | C | 67, 46 | 285 | late answers 8, rule 4, at a change 1,051 |
| 9440519 | `liars` | C | 80, 47 | 69 | held |
| 9440522 | `long-outage` | C | 76, 37 | 61 | rule 4 4, rule 4, at a change 1,427 |
| 9440512 | `forgers` | C | 92, 47 | 74 | rule 4 7, rule 4, at a change 30 |
| 9440520 | `clocks` | C | 86, 45 | 107 | held |
| 9440523 | `power-far` | C | 80, 42 | 160 | held |
| 9440503 | `guard-handover` | C | 74, 38 | 94 | held |
| 9440504 | `rollback` | C | | | held |
| 9440521 | `rescue` | C | 63, 33 | 55 | rule 4, at a change 425 |
| 9440524 | `stock` | C | 63, 27 | 120 | other 2, rule 4 13, rule 4, at a change 754 |

Not run were all other scenarios, among them those on the map, with old disks alone, with a thief or with flooders, and `septet-check`, in which bugs 173 and 270 had shown. Nor were the controls, but for that of `power-cuts.py`.
No scenario aims at the order of updates near a quota, or at a clock step during a stall, and none asks BIND or PowerDNS.

## Earlier series

None of these put one commit through all scenarios. [Their runs and findings](promise-check-runs.md) are listed apart, and [a still earlier check](promise-check-earlier.md) covers the commits up to a829c26.

| Seeds | Commits | Runs | Wrong answers | New bugs |
|---|---|--:|---|---|
| From 9440300 | e660ed6 and 701a9e2 | 21 | None | 173 |
| From 9440200 | 8d60625 | 34 | None | 171 and 172 |
| Up to 9440133 | From 112871e to 6e26486 | 94 | A guard's expired signatures (bug 60), and serials that fell in a rescue (bug 127) | 120 to 127 |
