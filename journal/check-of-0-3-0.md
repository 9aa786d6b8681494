# The check of release 0.3.0

A language model that wrote none of Septet's code made this check, on programs with the code of commit `6fc5fd87`, against [the list of promises](../crates/check/promise-list.md).
It ran [the scene all at once](all-at-once.md) twice, and 36 scenarios of [the promise check](../experiments/promise-check) that [earlier checks](check-after-level-8.md) had left out at one time or another.

**No saved update was lost, no verdict was wrong, and no honest site, mirror or guard gave a stale or wrong answer.**
**The check does not show that the promises of time hold.** Only 7 of the 36 scenarios passed every check. The machine had a load of 100 to 430 on 32 cores, so a part was [repeated on free cores](#on-free-cores), where most passed.

Only that repetition covers the later changes to the programs. Those are `13bad3cd`, which slows a fetch's repeats, `38ea4489`, by which `genesis` refuses a replaced key, and `96a5bf74`, which moves a type.

## All at once

Each run had seven shared cores, and began with the programs of 0.2.0.

| Run | Updates | Saved | Queries | Faults | Checks of safety | Updates over 2 s | Refused or marked by sound sites | Gap in the upgrade |
|---|--:|--:|--:|--:|---|--:|--:|--:|
| The first command | 15,668 | 9,042 | 233,030 | 170 | All 66 held | 86 | 66 | 3.15 s |
| The second, with a whole rollover | 16,093 | 8,809 | 235,675 | 197 | All 66 held | 154 | 326 | 3.42 s |

The judge caught all eight planted faults in the first record. None were tried on the second.
Many of the late updates and refusals came as the rollover began, which is a known issue. D69 allows a gap of 3 s, and has now been missed in five runs.
`septet show` failed against sites of 0.2.0, as the manual says. The lag of `follow` was over 10 s, or infinite after a start, in 20 of 1,240 samples. Limit 40 and issue 340 showed as before.

## The scenarios

All but `long-step`, `renewal`, `rollback`, `short-signature` and `five-slow` ran as `-light`, at 40 updates a second, on four or five cores. Those cores were 83% to 100% busy, and 73% in `long-step`.
The seed of each is 30000 plus the `cksum` of its name and a newline, modulo 1000. The name includes `-light`.

`two`, `thief`, `slow-votes`, `rollback`, `short-signature`, `world-restart` and `five-slow` passed. Both controls found their planted faults.
`long-step` failed as it did at 0.1.0: 747 expired updates got no outcome ([bug 121](bug-121-expired-update-has-no-outcome.md)).

The other 28 **failed, but no check of safety**. Their failures were not diagnosed. Refusals as an outage begins are [bug 120](bug-120-refusals-when-an-outage-begins.md), and lateness without spare cores is [bug 70](bug-70-dark-under-overload.md), but we did not show that those explain all of these.

| Scenario | Questions | Updates over 2 s | Refused within two faults | Late answers | Refused in an outage |
|---|--:|--:|--:|--:|--:|
| `clocks` | 285,021 | 0 | 0 | 0 | 17 |
| `forgers` | 131,661 | 1,278 | 3,386 | 10,809 | 299 |
| `full-disk` | 324,783 | 172 | 1,039 | 2,444 | 0 |
| `guard-handover` | 366,282 | 0 | 45 | 0 | 0 |
| `guard-pause` | 713,214 | 0 | 33 | 15 | 0 |
| `large` | 140,346 | 47 | 2,320 | 2,301 | 0 |
| `liars` | 175,032 | 0 | 293 | 805 | 142 |
| `loss` | 183,771 | 0 | 202 | 235 | 0 |
| `old-disk` | 53,874 | 0 | 23 | 0 | 0 |
| `one-way` | 239,868 | 0 | 0 | 115 | 1,558 |
| `orders` | 110,808 | 0 | 1 | 0 | 0 |
| `power-far` | 193,014 | 41 | 37 | 944 | 2,330 |
| `race` | 11,106 | 47,184 | 334 | 4,237 | 0 |
| `registrars` | 100,512 | 8 | 255 | 951 | 0 |
| `renewal` | 165,519 | 0 | 0 | 0 | 29 |
| `replace` | 67,068 | 0 | 87 | 54 | 0 |
| `restarted-beside-liars` | 139,995 | 0 | 0 | 2 | 0 |
| `restarted-candidate` | 282,987 | 0 | 33 | 0 | 0 |
| `robbery` | 441,693 | 0 | 307 | 881 | 0 |
| `slow-leaders` | 111,276 | 0 | 0 | 13 | 0 |
| `slow-votes-hostile` | 94,662 | 6 | 2 | 0 | 0 |
| `status` | 82,017 | 0 | 45 | 880 | 0 |
| `stranger` | 127,800 | 177 | 1,603 | 3,339 | 0 |
| `strict` | 82,980 | 0 | 4 | 590 | 1,095 |
| `together` | 201,195 | 0 | 321 | 198 | 0 |
| `unplug` | 163,422 | 0 | 442 | 673 | 0 |
| `world-far` | 135,252 | 4 | 2 | 75 | 0 |
| `world-hostile` | 93,564 | 73 | 0 | 0 | 0 |

The slowest signed update took 2.8 s in `world-hostile`, and 2.1 s in `world-far`. Queries were lost in `race` (383), `stranger` (21) and `forgers` (6).
Eight scenarios had a sound site fail `/healthz`, and several had marked answers. In `full-disk` one transfer failed, and there and in `stranger` the status was critical for a time.

**Not run at first:** `settings`, `handover-clocks`, `stampede`, `world-cubic`, the other scenarios of `check-all`, `septet-check`, and new seeds of the simulator. Nothing here tests rows D133 and D135 to D141 of the list.

## The client could not read a seal with pending changes

`world-far`, `world-restart`, `world-hostile` and `restarted-candidate` first failed the check that an honest site's signature on a verdict verifies, for about 96% of the replies.
The check's own client took a seal for 157 bytes, as [receipts.md](../docs/receipts.md) said. A seal with pending changes has 169, and a new cluster of far sites now has a serial period, and so has such seals.
A registrar that wrote its client from that table would have failed in the same way. The table is mended. [proofs.md](../docs/proofs.md) was right.

The client now reads those two fields, and verifies the signature over them. Our first port put them at the wrong offset, and `world-far` and `world-restart` failed again in the same way.
With the second, that check held in all four, with the same seeds. The results above are of those runs. [A second reader](#two-changes-that-had-had-no-second-reader) has checked the change.

## `thief` on too few cores

An earlier run at a load of 390 had failed three checks of safety, and its record is gone. We ran the scenario on the programs of `f784c946`, at its full 100 updates a second.
On two cores all checks of safety held. On one core three failed, presumably the same three.

| Check | What happened |
|---|---|
| Each update gets an outcome in the end | 969 of 1,390 had none 40 s after the load ended. |
| A thief is replaced | Neither was within 150 s, because a recovery needs five working sites. |
| Old secrets leave the disk | No recovery had ended, so those secrets were still the current ones. |

These three are deadlines, although their names begin with `safe:`. The other 34 checks of safety held, on the 267 answers that sites still gave.
Both wardens restarted their replicas when the recovery was overdue, as D48 says. The scenario's thief breaks in again at each start.
So the product gave no wrong result, and the checks were left as they are. But **an overload that stops updates also stops the renewal of shares,** so a key period lasts as long as the overload does.

## On free cores

Another language model that wrote none of the code then ran a part of the check on the programs of `88cea41b`, which have the three later changes.
Each run had eight cores of its own, and four ran at a time. Each was made once, and the scenarios had the seeds given above.

**Every check of safety held. Most of the lateness was gone, but two promises of time are broken on free cores too,** and are now [known issues](../docs/known-issues.md). The cores were 42% to 69% busy on average.

| The recorder, with `--table world` | Updates | Queries | Result |
|---|--:|--:|---|
| `--faults relayed --seconds 60 --seed 2 --bulk 10 --rate 0.5` | 2,110 | 55,304 | All held but issue 340. Sound sites refused none of 5,257 queries in the healthy cluster, so [the earlier refusals](attacks-before-0.3.0.md) did not recur. |
| `--ext4 --in-turn --faults seats,old-chair --seconds 90` | 1,771 | 25,915 | **5 of 1,197 verdicts were late, at about 2.1 s,** when the chair and its deputy returned together with old disks. |
| `--ext4 --faults seats,old-chair --only down,stop --seconds 70` | 3,919 | 59,432 | **25 of 2,402 verdicts were late, up to 2.58 s.** A guard answered two queries late, after 1.9 s, while both seats were down. Issue 340 showed. |

We added the third run to get more restarts. Its late updates all came in one of seven rounds, in which the chair and, 0.8 s later, its deputy were each down for a second, and a third site's recovery ended meanwhile.
So [the fix for restarted leaders](loss-and-restarts-at-the-seats.md) does not keep the 2 s in every case. We did not isolate the cause.

These scenarios passed as `-light`: `world-hostile`, `settings`, `handover-clocks`, `together`, `world-restart`, `old-disk`, `replace`, `status`, `stranger`, `slow-votes-hostile`, `registrars`, `slow-leaders`, `restarted-beside-liars`, `orders`, `full-disk` and `race`. The slowest update in `world-hostile` took 1.5 s. Four failed:

| Scenario | What failed |
|---|---|
| `world-far` | With two sites down, site 7 refused 12 queries at its own handover, which came 2.2 s after the new epoch began. A guard answered three queries late, after up to 2.4 s, also at handovers. No update took over 1.7 s. |
| `restarted-candidate` | With two sites paused, sound sites refused 12 of 110,679 queries, at three moments. We did not diagnose that. |
| `strict` | Sites and guards refused queries in the first 2 s after three sites were cut off, which is bug 120. |
| `forgers` | Sites refused 116 queries in the first 2 s of a change in an outage, and 10 in the next second. That looks like bug 120. |

The other scenarios that were late above were not repeated.

### Two changes that had had no second reader

**The client's port (`8ddd2ddb`) is right, and as strict as before.** Its offsets and its two strings match [proofs.md](../docs/proofs.md) and the seal's encoder, and the signature must cover both new fields.
It still cannot read a seal from after a key rollover, whose `whole` is 5 or 6. It would report such a seal as bad, so it cannot pass one wrongly.

**We found no fault in the fetch's pause (`13bad3cd`), by reading alone.** It changes only when a part is asked for, and every part is checked as before. A connection sleeps at most once between two orders, and may repeat any part afterwards, so it neither spins nor leaves a part to a source that stalls.
A sleeping connection also misses parts that nobody has been asked for, for up to half a second. That can slow the end of a fetch a little. The test has its old limit again.
