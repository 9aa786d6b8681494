# Freeing large files

**Problem.** The slowest update of the [Larkspur run](larkspur.md) took 2.4 s, while seven sites unlinked 14 GB.
The disk is mounted with `discard`, and serves no flush while it discards. A replica also held the lock of its
whole data folder meanwhile, and its store waited for the removal. Most handovers of that run ended in a smaller
stall, of 150 to 220 ms, at about the time when the warden removed the old folder.

## The options

`experiments/freeing/run DIR`: four threads each free 512 MiB, while a fifth writes and flushes 4 kB. One run on
each of two virtual machines with ext4. The first was shared and busy. The second was quiet, and has a faster disk.

| | Seconds | A flush beside it: mean, ms | Max, ms | Second machine: seconds | Mean, ms | Max, ms |
|---|--:|--:|--:|--:|--:|--:|
| Nothing | | 1.3 | 13 | | 0.4 | 0.7 |
| `unlink` | 0.4 | 63 | 124 | 0.1 | 5.2 | 33 |
| 16 MiB a step | 0.5 | 8.5 | 31 | 0.2 | 2.6 | 5.6 |
| 4 MiB a step | 0.6 | 2.8 | 11 | 0.3 | 1.7 | 4.0 |
| 16 MiB, resting 7 times as long | 2.5 | 1.9 | 39 | 1.0 | 0.6 | 5.4 |
| **4 MiB, resting likewise** | 2.9 | 1.3 | 16 | 1.3 | 0.4 | 5.2 |
| 1 MiB, resting likewise | 10.6 | 2.0 | 49 | 2.9 | 0.4 | 4.7 |

Two ways of freeing less were not built. Writing each image over the one before last would keep two on the disk
for good, and not help the warden, which must not hand an old incarnation's files to a new one. The first signing
could journal only its signatures, and not whole leaves. That needs a second kind of step, for disks and for peers,
and the imported zone and every later image would still have to go.

## The choice

A file is cut by 4 MiB and flushed, again and again. A rest follows each step, seven times as long as the step took
and at most 100 ms. So a busy disk gets longer rests, with no setting. An image is now written with the same rests.

- **The store** does all of this on the image's thread. A crash leaves a torn file that nothing needs. There are no
  rests when someone waits (at start, or for a fetched version), when the next image is due already, or when an
  earlier run did not get through its image.
- **The warden** opens the large files, removes the folder, and shrinks them afterwards. So no name is left for a
  crash to strand. A file that still has a name is not touched, since a hostile replica may have linked it to any.
  The next recovery ends the rests, and waits for the room.

## What it gave

One run each. Updates' p99 and maximum, in ms.

| | Before | After |
|---|--:|--:|
| `bench --size 1000000 --seconds 20`, quiet 32-core EPYC (before: [three runs](update-speed.md)) | 206-263, 376-441 | 46, 104 |
| 4 million on four sites, quiet 8 cores: the first 20 s after the first signing | 420, 625 | 40, 44 |
| A warm recovery in 30 s | 71, 156 | 50, 101 |
| A cold one in 40 s | 53, 112 | 49, 105 |
| Those first 20 s on the busy machine | 1,356, 1,542 | 121, 144 |

    septet-lab recovery --size 4000000 --sites 4 --qps 5000 --slots none:20,warm:30,cold:40,none:60

The busy machine's other slots show only its load, which was up to 120: their maxima were 163 to 666 ms before, and
264 to 766 ms after.

**The price.** The first image of 4 million was still being written after 25 s. So that warm recovery copied 3.35 GB
in place of 1.27, replayed the first signing, and took 14 s in place of 5.

**The 4.2 s at six gigabytes** ([recovery-speed.md](recovery-speed.md)) was very likely the same stall. That slot
began 30 s after the first signing, when four sites were writing their first 6 GB images, which would also explain
why the candidate wrote slowly. Each then unlinked some 10 GB. This is inferred, but when that run was repeated
its slowest update took 161 ms.

## What is left

`larkspur --seconds 280` on the EPYC, whose cores [do not carry the full load](query-speed.md), had a median of 37 ms,
a **p99 of 483 ms**, a maximum of 943 ms and no marked answer. It lost 0.26% of the queries, whose p99 was 145 ms.

- Its first 14 s had updates of 0.4 to 0.9 s. Its first signing happened to last one refresh period, so all seven
  wardens copied their folders at once, to the one disk. That copy is flushed in steps, but has no rests.
- Later, most handovers had a slowest update of 110 to 145 ms. Most stalls of 300 to 460 ms came when a hostile
  leader got its turns back, or 10 s apart while hostile site 6 led. One came with a cluster of handovers.

## A deadlock on the way

A signing batch kept a thread of the runtime's pool of 512 until its version was stored, and the disk works on the
same pool. A replica that wrote a fetched version during the first signing reached 542 threads and 5 GB, and was
replaced in that state. Now a batch gives its thread back once it is signed or sealed. No test covers this.
