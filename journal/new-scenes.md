# Scenes for rollovers, orders, holds and sync

This was done by a model that wrote none of the product's code. [the-check-in-full](the-check-in-full.md) describes the check.
[The check before](stricter-check.md) had never run the second half of a rollover, a rescue after one, a change of the delays, foreign keys, mirrors in a rescue, or segments in a power cut.
Roles, holds and `septet sync` were new.

## The design of the scenes

Earlier wrong answers came from sites that returned at an awkward step. For steps in a working cluster, a returning site merely catches up, which shows little.
So two sites miss the first steps, and at the moment of their return three or four others leave. The outage then rests on sites that know nothing of the new key, table or hold.

## Changes to the judge

Each was reviewed by a model that had not made it.

| Change | Why |
|---|---|
| A record must validate under each DNSKEY set that a cache can hold beside it. Before, that was each set of the whole run. | No retirement can meet the old rule. While no key leaves, both give the same verdicts. |
| Failing disks make an outage only from when the last update was sent that was still saved. | In 6028 and 6119 the judge was wrong. Such an update proves that five disks took writes afterwards, and beside those a site with a full disk must refuse. |
| The exception for bug 436 is gone. | The product was fixed. |
| Proposed and **rejected**: a proof that only a guard gets may have an expired seal (7001). | That would have loosened the check. A site that is cut off now says SERVFAIL instead. |

Two earlier changes of tests had never been reviewed. The helper in `long_stop` reads more of the vote journal than before, and is as strict.
The hostile registrars were not: they used the ordinary client, which had learnt to back off when sites have no room. They now have one that never does.

## What was found

| What | How |
|---|---|
| 475: `sync` took a zone file that was cut inside its last line, and pointed that name at `ns.exa.quill.`, which anyone could register. | Trying it from its documents |
| 476: one `held` line in an owners file made `sync` delete all other held names. | Reading its documents |
| A back end could free a name of the registry's by deleting it. | Review, before it landed |
| A proposed system call would have let a thief take real-time priority at a site that runs as root. | Review. It was withdrawn |
| 445 (a backup with a held name did not restore) and 467 (a rescue with algorithm 13 demanded a renewal). | Their authors found them at the same time |

## Runs while the code changed

The machine's load was 70 to 230 on 32 cores, and most runs had three cores, so they say nothing about time. The scenes sent 25 updates a second, and all but 7007 and 7023 had a guard.

| Seed | Scene | Absence, and the step after which it ends | Saved | Violations |
|--:|---|---|--:|---|
| 7000 | `orders` | lost, `foreign-key` | 565 | none |
| 7001 | `rollover` to 13 | paused, `withdrawn` | 1,889 | 8 proofs with an expired seal |
| 7002 | `rescue` with mirrors | lost, `serve` | 453 | none |
| 7003 | `rescue`, rolled to `published` | lost, `serve` | 1,600 | The scene gave a command the wrong genesis file |
| 7004 | `cancelled-rollover` | restored, `retire-key` | 1,598 | none |
| 7005 | `rescue`, rolled to `withdrawn`, algorithm 13 | paused, `join` | | Bug 467 stopped it. Its signatures of 80 s were also too short for so busy a machine, and now last 120 s |
| 7006 | `orders` | cut off, `long-delays` | 748 | none |
| 7007 | `rescue` | cut off, `end-survivors` | 383 | none |
| 7009 | `rollover` to 15, with mirrors and ticks | cut off, `key-gone` | 2,022 | none |
| 7010 | `registry` | paused, `hold` | 594 | The scene forgot that creations count against deletions. The judge found the name that it had deleted by mistake |
| 7011, 7012 | `rescue` with mirrors | lost, `last-withdrawal`; paused, `first-withdrawal` | 310; 366 | none |
| 7013 | `second-founding` with mirrors and ticks | restored, `serve` | 475 | none |
| 7014 | As 7005 | lost, `join` | 5,245 | none |
| 7016 | `rescue-in-place` with mirrors | cut off, `join` | 257 | none |
| 7017 | `registry` | paused, `hold` | 649 | none |
| 7018 | `sync` | cut off, `change` | 1,124 | No kill met its sending, since it took 8 s to begin. Kills are now timed from its plan |
| 7019 | `registry` with mirrors and ticks | restored, `lock` | 728 | Dark twice, and an order timed out. The recorder itself stood still for 42 s |
| 7020, 7021 | `sync`, with the old kills and the new | lost, `create` | 1,200; 795 | none |
| 7022 | As 7019 | | 798 | none |
| 7023 | `rescue` with ticks, as for bug 436, judged without its exception | restored, `last-withdrawal` | 325 | none |
| 7024 | As 7001, after the fix | | 1,910 | none |
| 7025 | `rescue` with mirrors and witnesses | paused, `serve` | 224 | none |
| 7026 | `upgrade` from 9c93cd50 | restored, `raise-level` | 936 | none |
| 7027 | `second-founding`, rolled to `published`, algorithm 13 | lost, `deal` | 1,117 | The audit ran out of time before it had read back 2 saved updates. No answer denied them |
| 7028 | `restore` of five, with mirrors and witnesses | paused, `outage` | 405 | none |
| 7029 | `reboot` with mirrors | cut off, `outage` | 378 | Dark for 3.8 s, during most of which the recorder was held up too |
| 7030 | `rescue`, rolled to `retire-key` | restored, `renew` | 4,612 | none |
| 7031 | `--disasters full-disks` with 250,000 delegations, as in 6119 | | 1,757 | none |

7000 to 7002 first failed by a slip in the new judge, which took `www.NAME` for the delegation. Their records were judged again.
In 7007 each returning site gave up to four stale answers before a call reached it. That is allowed, but three could have matched on one question, and only luck kept them from it.

**Segments in power cuts** (seed 7008, `NAMES=400000 RATE=600 REFRESH=60s power-cuts.py`): 40 cuts in 19 rounds, of which 12 were aimed at the writing of a segment and 5 tore files.
All 95,281 saved updates and the key survived, and updates were saved again after 8 s at most.

## The last check, at 76113f9a with the fix of bug 461

**No saved update was lost or denied, no honest answer was invalid, and no serial fell. But the check is incomplete, and six of its thirteen runs failed.**
It had ten cores, while the test suite ran on the other 22. The load is the machine's, at each run's start.

Running three at once was a mistake. Within minutes the load was near 390, and all three recorders stood still for 97 to 126 s. The cause of so deep a collapse was not diagnosed,
and three runs had shared ten cores in the check before without one. So a worse behaviour when cores are short is not ruled out. From 7120 on, each run was alone.

| Seed | Run | Load | Saved | Violations |
|--:|---|--:|--:|---|
| 7100 | All ordinary faults, 25 ms | 21 | 731 | 400 updates without an outcome in two minutes; late updates 1,137; gaps 27,497; long waits 1,723; marks 600. The schedule broke off at a site that had no replica |
| 7103 | All disasters | 21 | 184 | 295 without an outcome; late updates 596; gaps 41,611; long waits 1,036; marks 1,691; a late return of updates. It broke off, since a site stayed a fault for 90 s |
| 7106 | `rescue` with mirrors | 21 | 44 | Dark 10 times. 50 updates got no outcome |
| 7101 | All faults beside `replay,false-ack` and `withhold,slow-fence` | 367 | 4,486 | Late updates 78, by up to 32 s; gaps 468; marks 4 |
| 7104 | Seven faults with mirrors and ticks | 392 | 1,773 | Late updates 1,557; gaps 302; long waits 1,698; marks 5 |
| 7105 | `rollover` to 13 | 207 | 2,073 | none |
| 7107 | `registry` | 360 | 1,174 | none |
| 7108 | `sync` | 224 | 1,101 | none |
| 7109 | `upgrade` | 196 | 902 | none |
| 7120 | `kill,pause,isolate,recover,kill-all,outage`, 25 ms | 121 | 2,387 | Two answers took 0.61 s of the 0.6 allowed, as the recorder stood still for 0.49 s. The slowest update took 0.40 s |
| 7121 | `--disasters two-outages,lost-disks` | 115 | 1,682 | none |
| 7122 | `--bulk 3000 --kinds kill`, on the map | 68 | 48,909 | none. The p99 was 1.22 s, and the slowest took 1.36 s |
| 7123 | As 7101, with only `kill,recover` | 30 | 1,001 | none |

The later runs are shorter, and do not cancel the earlier failures. The fixes of 475 and 476 were tried again on this build, and hold.

Not run on it: 10,000 updates a second, hostile signers with algorithm 13, the scenes `second-founding` (7110 was cut short), `orders`, `restore` and `reboot`, power cuts, and all of the second check, `stampede` included.
