# All at once

When Septet last grew, each feature worked alone, and 75 bugs lay where they met. So one recorded scene now has them all. A language model that wrote none of Septet's code built it and checked the record,
with [the recorder](../experiments/recorder), against [the list of promises](../crates/check/promise-list.md).

**No saved update was lost, no verdict was wrong, and no honest site, mirror or guard gave a stale or wrong answer.** The scene found four bugs, of which one is open. Two were in `septet follow`.

    experiments/recorder/all-at-once OLD_BIN NEW_BIN OUT
    experiments/recorder/all-at-once OLD_BIN NEW_BIN OUT --seed 2 --genesis=--signature-lifetime=2m --serial-period 10

## The scene

Seven sites have the delays of `deploy/world.csv`, witnesses, disks that lose unflushed writes, and the default refresh period. There are three mirrors, two guards, three secondaries of the recorder's and a stock Knot as another.

1. The programs of 0.2.0 found the cluster, store the zone in segments, and take updates and orders.
2. Four sites and then three are upgraded under that load. They get timekeepers and a serial period, as the changelog advises.
3. `septet follow` starts behind a second Knot, which changes 240 other names 15 times a second. The operators order a rollover.
4. The chair and its deputy equivocate, withhold and grant false leases, while a third site is recovered.
5. Whichever site is then the chair, and one more, are paused, cut off, killed and lose power in turn. Each fault comes in the middle of a third site's warm or cold recovery.
6. The first two sites lie to clients, hand out bad chunks and shares, and are paused, cut off and killed. Then the honest chair is paused too.

From step 3 on, mirrors, guards and `follow` are killed and paused every few seconds. Timekeepers are wrong or silent throughout.

| Choice | Why |
|---|---|
| 9,000 names with 40 long NS records each, and not 280,000 plain ones | Both make 64 MiB. With few names the recorder can take and judge whole transfers and exports, since it folds each of those RRsets into a hash |
| The hostile sites run `septet-lab site run` on the recorder's own nodes | Earlier records used `septet-lab up` for them, and so had no mirrors, witnesses on disks or power cuts |
| A site counts as hostile only from its attack until it is recovered | Otherwise step 5 would have four faults, and no promise of time would apply |
| Two commands | With the default lifetime a rollover takes a week, so the first ends with the new key published. The second goes on until the old key is withdrawn, and renews all signatures each minute |

The judge has a new model for followed names. An answer must show one whole version of the primary's, never an earlier one than a site has shown, and all that `lag_seconds` has vouched for.

## The runs

Each was made once, on seven cores of a machine with a load of 100 to 390. So they say little about time.

| Run | Sites | `follow` | Updates | Saved | Queries | Faults | Safety |
|--:|---|---|--:|--:|--:|--:|---|
| 0 | 75d2b890, also before the upgrade | 75d2b890 | 21,709 | 12,266 | 314,521 | 232 | D132 broken |
| 1 | 0.2.0, then 75d2b890 | 75d2b890 | 14,112 | 7,608 | 186,462 | 307 | D132 broken |
| 2 | 0.2.0, then 75d2b890 | Fixed | 16,192 | 9,508 | 236,482 | 169 | Held |
| 3 | 0.2.0, then f784c946, with the second command | Fixed | 15,363 | 8,775 | 224,595 | 189 | Held |

Many updates are meant to be refused, and most faults are those of mirrors, guards and timekeepers. The judge caught all eight planted faults in the records of runs 2 and 3.

## What it found

| Bug | How we knew | Fix |
|---|---|---|
| One deletion at a free name, by any registrar, made `follow` fetch the cluster's whole zone again. With 4 million names that takes a minute, so it might never have caught up | Its lag was over 10 s in a fifth of the samples, and its log had 76 fetches in run 0 | Such a deletion counts as a change and has no entry in the chain, and `follow` took the gap for a rollback. It now remembers the number of the last entry. Two real rollbacks, one with new entries inside a gap, still made it fetch |
| After each start, `lag_seconds` began at 0 although changes were unsaved (D132) | 6,381 answers in run 0 lacked what the lag had vouched for | The lag is infinite until `follow` is `ready` |
| The new `operator propose` fails against sites of 0.2.0, except for `freeze`, and its error blamed `export_to`. So does `show` (D116) | The scene could not set its roles | Only the manual and the error of `propose` changed. Operators keep the old command until the sites restart |
| **Open.** As a rollover begins, sites refuse queries for changing names for about 5 s, and updates take up to 3.1 s (D7, D87) | It came at that step in runs 1 to 3 | None. We first blamed the hostile chair, but a run with no fault shows it too, and one with 9,000 plain names does not. A batch of signing has 2,048 names whatever their size, which is 15 MB here |

Reading `follow` for its fuzz target showed a fifth. Its database read no checksum after a clean stop, so a damaged record could have been sent to the cluster. It now verifies the file at each start.

These were flagged too, and not isolated. In the upgrade no site answered for 3.2 s in runs 1 to 3, where D69 says 3 s and an outage on the map may take 4 s to find. In run 3, 28 more updates took over 2 s, some of them as two sites failed.
The status goes on saying that a site has lied after that site was recovered, until its accusers have been recovered too.

Two rules of the judge were wrong at first, and nobody else has checked their corrections. `septet log` lists changes only from the raise on, as it says. And the lag leaves out names that are skipped during a freeze, as D132 says.

## The short form

`operators::all_at_once` in the lab's tests opens `fixtures/304cc859/segmented.tar.xz`, which has four sites in a rollover. It adds mirrors, a guard, a timekeeper, a delay and `follow`, and has the chair lie, pause, be cut off and be killed.
It checks every answer and every saved update. Of times it checks only that each step ends within three minutes. It took 77 s on the busy machine, and fails with stale answers under `--no-fences`.

## Fuzzing

Five targets are new. Each ran for four minutes on a fraction of a core, as did four older ones. None failed.

| Target | `names` | `changes` | `frame` | `timekeeper` | `follow` | `transfer` | `segment` | `peer` | `block` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Inputs | 703,581 | 700,596 | 1,972,705 | 1,877,147 | 99,293 | 271,912 | 42,524 | 105,277 | 5,371 |

The entries of the chain are decoded only after their hash is verified, so `changes` reaches that decoder only with true ones. The link to a mirror and compressed journals have no target.
