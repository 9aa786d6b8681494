# A stricter judge, and the check of ticks, mirrors and segments

This was done by a model that wrote none of the product's code. [the-check-in-full](the-check-in-full.md) describes the check.

## Four gaps in the judge

The test of each was seen to fail with the gap put back.

| Gap | Now |
|---|---|
| Sites that a rescue had left over could agree on an older serial for as long as they were cut off. | Matching goes by when the question was sent. Only bug 436 is excepted. |
| In a scene, marked proofs were compared only with each other. | They must have the zone of the unmarked ones, until their site has renewed. |
| A restored site counted as absent until the end of a scene. | It counts again once the cluster is whole. |
| A marked proof showed no serial. | It does if its text is `outage`, since any client would then be told that serial. |

The check has also learnt to add thousands of updates a second, to judge a serial that ticks, to ask, pause and kill mirrors, to end the survivors after a founding,
and to validate algorithm 13 and the first half of a rollover.

## Bugs

| Bug | What | Found by | State |
|---|---|---|---|
| [430 to 433](bug-366-second-founding.md) | A second founding could lose data in two ways, leave stale sites answering, or be made to refuse. | Reading the fixes of 420 to 428. Then tests for 430 and 432, and seed 6004 for 431 | Fixed |
| [434](bug-434-denials-on-a-full-disk.md) | Denials were refused for 3.3 s after three disks had filled. | Seeds 5091 and 6000 | Fixed |
| 435 | At a site that runs as root, an old replica could break the leases of its segments, so that its successor copied the whole zone. It changed no byte. | The lab's `spoil-segments`, on real processes | Fixed |
| 436 | For 0.2 s after a successor's first serial had matched, three old sites in reach still matched on theirs. No saved update was denied. | Seed 6015 | [Fixed later](bug-436-successor-does-not-wait.md) |

Bug 436 is within the 2 s that such sites are promised, and a client with one cluster file cannot see it. **The judge was loosened for it:** sites that are left over may match on an older serial
in the 2 s after a new site first shows one, and the report counts each time. With that, the record of 6015 passes, and that of 6004 still has all its 1,212 falls.

The fixes of 400 to 405 and 428, and `succeeds`, were only read, and nothing more was found. The race that 402 leaves now has a test that expects it.
A first scene for 431 passed wrongly (6001, 6003), since a site of the original cluster had returned too, and passed the news on.

## Runs while the code changed

Builds and tests kept the machine's load near 100 on 32 cores, so these say little about time. Most ran on three cores, at 30 updates a second.

| Commit | Seed | Options | Saved | Violations |
|---|--:|---|--:|---|
| a351697d | 6000 | `--guard --disasters`, three times `full-disks` and then `failed-writes` | 2,942 | refused 28 (bug 434) |
| a351697d | 6001, 6003 | `--scene second-founding --absence lost --after end-survivors --count 1` | 1,205; 522 | none |
| a351697d | 6002 | `--bulk 2000 --kinds kill`, on the map | 30,883 | none. The slowest took 1.26 s |
| a351697d | 6004 | As 6001, with `--count 0` | 525 | stale 6,759; matching serial fell 1,212; older serial 2,246 (bug 431) |
| d6aa01c7 | 6005 | `--scene rescue --absence lost --after end-survivors --count 4` | 460 | none |
| d6aa01c7 | 6006 | `--scene rescue --absence paused --after serve --count 4` | 314 | none |
| d6aa01c7 | 6007 | `--scene rescue --absence cut-off --after serve --count 3` | 244 | none |
| d6aa01c7 | 6008 | `--scene rescue --absence restored --after settle --count 4` | 453 | none |
| 028a7736 | 6009 | As 6004 | 370 | none |
| 028a7736 | 6010 | `--guard -- --refresh 40s --delay-ms 25` | 5,133 | late updates 128; marks 3. The recorder itself stood still for 3.1 s |
| 63f0a565 | 6011 | The same with a mirror at each site, and faults of mirrors | 2,152 | none |
| 63f0a565 | 6012 | `--bulk 5000 --kinds kill,pause`, on the map | 126,548 | late updates 57,800 (p99 5.7 s); late answers 2; marks 163 |
| 94ac3980 | 6013 | As 6010, with a period of 1 s | 5,388 | none |
| 94ac3980 | 6014 | `--scene rescue --absence lost --after settle --count 4 --guard`, period 3 s | 331 | none |
| 94ac3980 | 6015 | `--scene rescue --absence restored --after last-withdrawal --count 4`, period 3 s | 493 | matching serial fell 5 (bug 436) |
| 94ac3980 | 6016 | `--scene second-founding --absence paused --after serve`, period 2 s | 387 | none |
| 94ac3980 | 6017 | `--scene restore --absence lost --after outage --count 1 --guard`, period 60 s | 667 | none |
| 94ac3980 | 6018 | `--scene rescue --absence lost --after first-withdrawal --count 4`, period 60 s | 370 | none |
| bd1ae865 | 6019 | As 6000 | 2,690 | none |
| bd1ae865 | 6020 | `--guard --hostile 6=replay,false-ack --hostile 7=withhold,slow-fence` | 2,943 | late updates 155; late answers 6; marks 40. The recorder stood still for 2.1 s |
| bd1ae865 | 6021 | `--guard --hostile 6=bad-shares,torsion --hostile 7=one-position,uncommitted` | 2,605 | late updates 33; late answers 243; marks 79 |
| bd1ae865 | 6022 | `--guard --disasters` | 3,712 | late updates 373; late answers 381; marks 3; a late return of updates; refused 2, by sites that were refusing before that outage |
| 9de60ba4 | 6023 | `--roll-key 13 --kinds kill`, beside 6024 | 214 | late updates 192; late answers 260; marks 30 |
| 9de60ba4 | 6024 | `--guard --kinds kill,isolate -- --algorithm 13` | 335 | late updates 546; late answers 603; marks 5; invalid 166. A guard refuses class CH, so the check no longer asks it for such a seal |
| 9de60ba4 | 6025 | The same, alone | 545 | none |
| 9de60ba4 | 6026 | `smoke-light` of [the other check](../experiments/promise-check/README.md) | | late and refused answers, and late updates |
| 9de60ba4 | 6027 | `--guard --kinds kill,recover,roll-back,kill-all`, in segments | 1,047 | marks 3 |
| 9de60ba4 | 6028 | `--guard --disasters --roll-key 13` | 3,461 | late answers 148; marks 8; refused 17, as in 6119 |

## The whole check at 1ec94fb4

**No saved update was lost or denied, no honest answer was invalid, and no matching serial fell. Promises of time were broken in many runs.** What came after that commit was not run.
Up to 6116, three runs shared ten cores, and those with a star shared three with the test suite. From 6117 on each had ten cores alone, while the suite ran on the others.

| Seed | Options | Saved | Violations |
|--:|---|--:|---|
| 6100 | `--guard -- --refresh 40s --delay-ms 25` | 5,589 | none |
| 6101 | As 6020 | 4,439 | late answers 171; marks 5 |
| 6102 | As 6021 | 4,309 | late answers 4; marks 45 |
| 6103 | `--guard --disasters` | 6,145 | none |
| 6104 | `--guard --disasters crash,full-disks,failed-writes,lost-disks`, with 250,000 delegations in segments | 2,822 | older SOA 1,897, and 574 counted as stale; late updates 1,416; late answers 1,517; marks 2,532; one site never recovered |
| 6105 | As 6011, with a period of 3 s | 3,071 | late updates 15; late answers 297; marks 7 |
| 6106 | `--scene upgrade --absence lost --after start-four --guard`, from 9c93cd50 | 926 | none |
| 6107 | As 6005 | 555 | none |
| 6108 | `--scene reboot --absence restored --after start` | 514 | none |
| 6109 | `--scene rescue-in-place --absence lost --after join --guard` | 527 | none |
| 6110 | `--scene restore --absence lost --after outage --count 3 --witnesses` | 572 | none |
| 6111 | `--scene rescue --absence paused --after settle --count 4 --guard`, period 3 s | 406 | none |
| 6112 | As 6007 | 474 | none |
| 6113 | As 6015, without a period | 427 | none |
| 6114* | As 6004 | 727 | none |
| 6115* | `--guard --hostile 6=bad-shares,replay --hostile 7=one-position,withhold -- --algorithm 13` | 2,304 | late updates 39; late answers 455; marks 134 |
| 6116* | `--guard --roll-key 13` | 2,970 | late updates 120; late answers 24; marks 37 |
| 6117 | `stampede` of the other check | | 25,353 of 197,563 updates late, by up to 8.1 s; late answers 2,816; lost queries 686; marked or refused 183. The cores were 95% busy |
| 6118 | `--bulk 3000 --kinds kill,pause`, on the map | 83,708 | none. The p99 was 1.45 s, and the slowest took 1.68 s |
| 6119 | As 6104, with `DISK_SIZE` raised to 640 MB | 3,122 | refused 14; late answers 4 |
| 6120 | As 6020, with `-- --algorithm 13` | 5,351 | none |
| 6121 | As 6020 | 5,618 | none |

- **6104 was set up wrongly:** the check's disks of 192 MB cannot hold a second copy of that zone, so candidates failed at every site. The wardens then restarted their serving replicas
  together, which is [bug 173](bug-173-refusal-as-a-held-up-replica-restarts.md). That made five outages, and the zone was dark for up to about 6 s. The judge did not know of them, and so allowed no older SOA in a marked denial.
  With four of them added to its list of faults, nothing is stale, and seven older SOAs are left. The three that were read lie in the fifth.
- **In 6119 and 6028** the disks filled one after another. The first sites refused, as promised, while the rest still saved updates. The judge dates the outage from the first disk, and blames those refusals. That is not mended.
- **`stampede` had three times as many late updates as at e6f5600,** and it lost queries, which it did not then. That was one run each, on machines that were loaded differently. It was not diagnosed.

Not run: 10,000 updates a second, a zone of millions, the retirement of a key, a rescue after a rollover, a change of the table of delays, and the other check's further scenarios, with their power cuts.
