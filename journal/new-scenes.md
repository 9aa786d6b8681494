# Scenes for rollovers, orders, holds and sync

This was done by a model that wrote none of the product's code. [promises.md](../docs/promises.md) describes the check.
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

The machine's load was 70 to 230 on 32 cores, and most runs had three cores, so they say nothing about time. All sent 25 updates a second, and all but 7007 had a guard.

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

7000 to 7002 first failed by a slip in the new judge, which took `www.NAME` for the delegation. Their records were judged again.
In 7007 each returning site gave up to four stale answers before a call reached it. That is allowed, but three could have matched on one question, and only luck kept them from it.

**Segments in power cuts** (seed 7008, `NAMES=400000 RATE=600 REFRESH=60s power-cuts.py`): 40 cuts in 19 rounds, of which 12 were aimed at the writing of a segment and 5 tore files.
All 95,281 saved updates and the key survived, and updates were saved again after 8 s at most.
