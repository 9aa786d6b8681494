# A check of the chain, the private proofs and the new zone shapes

A language model that had written none of this code read it, and ran these scenes on the real programs: four sites on loopback, on four busy cores. It found four faults.
The same model fixed them, and nobody else has checked those fixes.

## What it found

| Fault | Cause | Fix |
|---|---|---|
| **One provider of 1,100 hosts made every export, backup and `sync` fail**, and the client called all sites liars. With 700 hosts they worked | A delegation may now have 500,000 bytes, and a download took no chunk of over 256 KiB. The test of providers had 900 hosts, and stayed just below that | A chunk may be larger if it has one entry, as between sites |
| **One registrar stopped all updates by rewriting the same 900 names**, 20 times a second. They took 1 MB. With 100 MB for `data/`, as the manual allows, all disks were full after 9 s. With `memory_mb = 100` updates stopped for good. Release 0.2.0 bore that load on those disks | The tail kept 10 s of old and new records, up to 256 MiB and in nobody's quota. Only an update shortened it, and a site that is short of memory takes none | The tail has 16 MiB and one version's links, and every version shortens it. The store hands the archiver each version that closes a volume |
| **`stamp` and `sync` failed against sites of 0.2.0**, although the upgrade begins with the clients. They blamed `export_to`, and advised `--undo-later-changes`. The backup before the upgrade had no stamp | The proof of changes had gained three parts | The client takes the old form if that proves that the books have no chain. At level 9 it never can |
| A hostile replica could take up to 80 MB of a small disk for good. This was shown only by a unit test | The archive counted its files' lengths, and 20,000 files of one byte take a block each | It counts blocks |

The first limit also bound the books. A volume's digest exceeds it at 16,385 names, so a second founding could not have fetched the state of an ordinary cluster from a running site. That follows from the code, and was not run.

A smaller cap on the tail was weighed and dropped. A small disk holds two images of the state and a journal, so little more than the present 16 MiB fits. Raising the manual's minimum would have left the deadlock over memory.

## What held

| Scene | Result |
|---|---|
| An upgrade from 0.2.0 under load, three times: 480,000 names in segments, a full old history, two mirrors, a guard and BIND. Three sites were killed 0.3 to 2 s after the raise, and the fourth came back later | No saved name was denied. The export matched the record of saved updates. So did BIND's zone, in the two runs that compared it rightly |
| About 18,000 replays in each of those runs, of updates from before and after the raise, around restarts and a cold recovery | None took effect |
| Then 720,000 changes, so that the window passed the raise, a provider of 4,000 hosts, two recoveries and a kill of all sites. This ran with the fixes | Replays stayed void. Transfers from a new mirror, the guard and BIND matched the export. `sync` with a stamp of 0.2.0 undid nothing |
| `sync` of 60,000 names with a stamp 700,000 changes old, while another key changed 378 of them. One site gave an old proof and an empty volume, and two had lost their archives | It undid none. With all archives gone it changed nothing, and `log` reported the gap |
| All sites killed five times while volumes closed, twice as a file appeared. Before and after the fixes | Every site had every volume, and `log` had all 22,500 changes |
| 120,000 outcomes that expire in one second, with replays around that second | None took effect twice. The slowest update meanwhile took 143 ms |
| 3,800 random updates and 64 orders on names, look-alikes and a provider, in part beside a site that forges referrals | `log`, applied to the first export, gave the records, owners and holds of each later one. The guard answered as the honest sites did, and no proof had a label that its answer lacks |
| Collisions with a look-alike that is locked, reserved, held, the registry's, a provider, or the home of the zone's name server, and a chain of 31 | Each was held, its used glue stayed, and the export verified and was imported again |
| Packed segments: 405,000 delegations, 3,000 of them with odd names, servers and glue, and a provider of 1,800 hosts. Then 25,000 updates, two recoveries and a kill of all replicas. This ran with the fixes | The export and an AXFR matched the record. Three sites, a mirror and the guard gave the same 151 referrals as before |
| A stranger asks for `/changes`, volumes, `/state`, `/history` and transfers | All were refused, and the serial did not tick for them |
| A serial period of 30 s, with about 90 transfers and exports from sites, a mirror and a guard, across a pause, a cold recovery and a kill of all | Each that ended had all updates that were saved before it began. No serial had two zones, or fell |

By reading, a guard accepts no answer from a hidden part: each RRset and each host's glue is asked for, a hidden delegation above the name fails the walk, and no leaf of the old form fits a salted root.
The sandbox keeps a replica from changing an archive's file through the descriptor that it is given. It can still push files out, as [the limits](../docs/limits.md) say.

## What was not tried

The upgrade with packed segments, seven sites, long links, real power cuts, a hostile replica's own requests to the archive, and forged proofs beyond those of the lab. On a disk with under about six times the state, the archive stays empty, and `log` reports that as a gap.
