# A stricter judge, and the check of ticks, mirrors and segments

This was done by a model that wrote none of the product's code. [promises.md](../docs/promises.md) describes the check.

## Four gaps in the judge

The test of each was seen to fail with the gap put back.

| Gap | Now |
|---|---|
| Sites that a rescue had left over could agree on an older serial for as long as they were cut off. | Matching goes by when the question was sent. Only bug 436 is excepted. |
| In a scene, marked proofs were compared only with each other. | They must have the zone of the unmarked ones, until their site has renewed. |
| A restored site counted as absent until the end of a scene. | It counts again once the cluster is whole. |
| A marked proof showed no serial. | It does if its text is `outage`, since any client would then be told that serial. |

The check has also learnt to add thousands of updates a second, to judge a serial that ticks, to ask, pause and kill mirrors, and to end the survivors after a founding.

## Bugs

| Bug | What | Found by | State |
|---|---|---|---|
| [430 to 433](bug-366-second-founding.md) | A second founding could lose data in two ways, leave stale sites answering, or be made to refuse. | Reading the fixes of 420 to 428. Then tests for 430 and 432, and seed 6004 for 431 | Fixed |
| [434](bug-434-denials-on-a-full-disk.md) | Denials were refused for 3.3 s after three disks had filled. | Seeds 5091 and 6000 | Fixed |
| 435 | At a site that runs as root, an old replica could break the leases of its segments, so that its successor copied the whole zone. It changed no byte. | The lab's `spoil-segments`, on real processes | Fixed |
| 436 | For 0.2 s after a successor's first serial had matched, three old sites in reach still matched on theirs. No saved update was denied. | Seed 6015 | [A limit](../docs/limits.md) |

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
