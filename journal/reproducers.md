# The first reproducers, run again

Bugs 1 to 59 were first shown on `91a8ce8`, by scripts that are not part of this repository. **Every run in the first table is of `0f9596c`**, once unless it says otherwise.
Mostly three clusters shared two cores of a machine that was itself overloaded, so a late answer proves little here. *Held* means that the script set its scene and did not find its bug.
A script can also hold because its scene no longer fits, and the notes say where that was seen.

| Bug | Reproducer | Scene set | Result |
|--:|---|---|---|
| 1 | `guard-mapped-source.py` | yes | Held |
| 2 | `guard-last-moment.py` | yes | Held |
| 3 | `dead-pipe.py` | yes | Held |
| 4 | `forged-size.py` | yes | Held: the site was replaced after 64 s |
| 6 | `acknowledged-then-denied.py` | yes | Held |
| 7 | `denial-serial.py`, `serial-falls-without-faults.py`, `serial-falls-in-denials.py`, `serial-falls` | yes | Held |
| 8 | `old-disk-denies.py`, `old-disk-answers` | yes | Held |
| 8 | `far-restart` | yes | Held in its two checks, which are of refusals and marks |
| 10 | `old-disk-believed.py` | yes | Held |
| 11 | `refusal-of-saved-update.py` | **no** | It waits for a refusal that is now a SERVFAIL. With that wait changed, it held |
| 12 | `guard-repeat.py` | yes | Held |
| 13 | `crumbs.py` | yes | Held: 1.89 s at most |
| 14 | `clog.py` | yes | **The bug showed**: 218 of 225 updates were not saved in 10 s. That is [bug 260](bug-260-dear-gossip-on-busy-cores.md). On two cores of its own it held |
| 15 | `knocking.py` | yes | Held |
| 16 | `forged-pauses.py` | **no** | The guard refuses its questions itself, so the hostile site is never asked |
| 17 | `all-unhealthy.py` | yes | Held |
| 18 | `held-back.py` | yes | Held |
| 19 | `reserve-outlasts-outage.py`, `reserve-takes-all.py` | yes | Held |
| 20 | `probe-name-clash.py` | in part | Held, but it finds no file to aim its kill at |
| 20 | `probe-folder-silences.py` | **no** | Its control site did not answer within 10 s, nor when an unmarked answer would have done. The cause is given below |
| 21 | `power-cut-quota.py`, `outcomes-after-power-cut.py` | yes | Held |
| 22 | `septet-lab sim --seed 1 --measure --delay-ms 100 --loss 1 --updates 20 --seconds 20` | yes | Held: 1.38 s at most |
| 23 | `restore-snapshot.py` | yes | **The saved name is lost**, as the known issue says, and status reports the rollback |
| 24 | `three-old-disks` | yes | Held |
| 26 | `expired-for-good.py` | yes | Held |
| 26 | `expired-early` | yes | No verdict was wrong. 748 of 791 updates had no outcome in the end, as [bug 121](bug-121-expired-update-has-no-outcome.md) says of a long step |
| 27 | `void-order-applies.py` | yes | Held |
| 27 | `after-until.py` | yes | **It still reports its bug**: 12 of 16 updates showed after the time that the command had named. [What the command says](bug-27-expired-takes-effect.md) was changed, and not what happens |
| 28 | `key-during-step.py` | yes | Held |
| 29 | `renewal-under-future-seal.py` | yes | Held |
| 30 | `two-receipts.py`, `receipt-hides-changes.py`, `unsigned-verdicts` | yes | Held |
| 31 | `own-order.py` | **no** | Stopped after 330 s. With 15 chains of 100 updates in place of 120 of 1,000, none was reversed. It had to allow for a connection that is closed after a SERVFAIL |
| 33 | `nearest-hides-more.py` | yes | Held: the update was hidden for 0.3 s |
| 34 | `guard-short-signature` | yes | Held |
| 34 | `guard-servfail` | **no** | Stopped after 330 s, with no verdict |
| 35 | `proof-too-large.py` | yes | Held |
| 36 | `honest-site-accused.py`, `unreleased-versions.py`, `framed.py` | yes | Held |
| 37 | `scripts.py`, `import-alters.py` | yes | Held |
| 39 | `skew-status.py`, `status-other-key.py`, `false-theft-alarm.py` | yes | Held |
| 39 | `status-false-fault` | yes | **Failed twice**: status was critical in 13 of 34 looks, and then in 2 of 57. Sites were really refusing queries on those cores, so this does not show that status was wrong |
| 40 | `stale-and-forged` | yes | **The bug showed**, as the known issue says. On two full cores no update was saved after the first 25 s, which is [bug 70](bug-70-dark-under-overload.md). In a second run, on four, the log went on |
| 43 | `septet-lab sim --seed 133295` | unknown | It passes, but may no longer draw the same faults |
| 44 | `waiting-copies.py`, `pinned-memory.py` | yes | Held |
| 44 | `waiting-memory.py` | at the second run | Held. In the first the cores were too busy for its control |
| 45 | `guard-forgeries.py`, `guard-relay.py`, `guard-connections.py`, `guard-metrics.py` | yes | Held |
| 46 | `never-catches-up.py` | yes | Held |
| 47 | `export-memory.py`, `slow-export.py` | yes | Held |
| 48 | `large-steps.py` | yes | Held |
| 48 | `step-bomb.py` | **no** | The site always caught up before it had read the false step |
| 50 | `full-disk-turn.py` | yes | **Failed**, since it counts refusals. In the second of two runs, 1,941 of 12,000 queries got SERVFAIL, and none was lost |
| 50 | `full-disk-turn` | yes | **Failed**: 26 of 95,389 queries were lost, on cores that were too few |
| 51 | `date-order-starved.py` | yes | Held |
| 55 | `preload.py` | at the second run | Held. In the first a recovery did not end in time |

The names without `.py` are scenarios under load, which judge every promise and count only their bug's. Nearly all broke promises of time on those cores.

## Those that failed or had no verdict, once more

These ran on a build with the fixes of bugs 255 to 260, on two or four cores that other work shared. Where a script no longer fits, a copy was changed as the row says. None showed a new bug.

| Bug | Reproducer | At fault | Result |
|--:|---|---|---|
| 11 | `refusal-of-saved-update.py` | The script | Not run again. The changed copy above had held |
| 16 | `forged-pauses.py` | The script | The fix is that the guard refuses those questions itself. A copy that goes on regardless held: no rollback was reported, also after a restart |
| 20 | `probe-folder-silences.py` | The script | It expects marked answers from read-only sites while five others save updates, where the rules now ask for SERVFAIL. With two more sites killed, both answered marked, and the site under test was never restarted |
| 27 | `after-until.py` | The script | It tests words that the command no longer says. 13 of 16 updates that were in flight showed after the outage, as bug 27 explains. Three that a copy sent during the outage, and that expired in it, never took effect |
| 31 | `own-order.py` | The script's length | Each update of a chain now takes a round of its own ([bug 102](bug-102-one-name-one-round.md)). Two chains of 1,000, in place of 120, took 100 s and kept their order. This run had the later fix of bug 31 |
| 34 | `guard-servfail` | The limit of 330 s, on too few cores | Held, unchanged, on four |
| 39 | `status-false-fault` | Too few cores | Held, unchanged, on four |
| 40 | `stale-and-forged` | Too few cores, which is [bug 70](bug-70-dark-under-overload.md) | Bug 40 showed, as it must. The stall came again, and ended by itself: bug 70's file has the runs. The run also counted 511 unmarked answers of a site "without a quorum". The rig had taken 6 s to stop that site, and all of them came before that |
| 48 | `step-bomb.py` | The script | It waits for the source to be called a liar, which a step that is not tried no longer causes. A copy measured four false steps: each cost 0.74 s of CPU time at most, and the peak rose by 137 MB. Its limits are 1 s and 400 MB |
| 50 | `full-disk-turn.py` | The script | It counts the refusals that the rules ask for. Of 12,000 queries 1,561 were refused, and none was lost |
| 50 | `full-disk-turn` | Too few cores | Held, unchanged, on four |

## Not run

| Bugs | Why |
|---|---|
| 5, 25, 32, 38, 41, 42, 49, 52, 53, 57, 58 | They never had a script |
| 11, 16, 43, 51: the tests in `dates-tests.patch`, `guard-tests.patch` and `lab.patch` | The patches no longer apply |
| 9: the scenarios `two` and `long-outage`. 46: `returning-site-memory.py` | There was no time |
| 54: `world-late`. 56: `race-late`. 59: `septet-lab larkspur` | They measure time, and need quiet cores |

## The reproducers of bugs 600 to 699

All 125 ran once on `6faa02f5`, on shared cores and without their controls.

| Scripts | Result |
|--:|---|
| 95 | Held unchanged |
| 26 | A fix keeps them from setting their scene. Copies with the same trigger held, but were not run on the old code |
| 1 | Showed [bug 1340](bug-1340-stop-first-after-an-outage.md) |
| 1 | Showed refusals for 1.25 s, which fit bug 781 |
| 1 | Its copy held once, and once took 2.1 s where 2 s are allowed, as release 0.1.0 does |
| 1 | That of bug 611 could not set its scene without a build of `9c93cd50` |
