# A founding that nearly fills the machine

[Foundings of 160 million names](where-the-time-goes.md#3-160-million-names) on machines of 32 GB showed faults of memory, disk and speed.
The figures here are from single runs with 2 million names and four sites, on four cores of a machine at a load average of 80 to 110, with files in memory. Figures for 160 million are calculated.

## The limit on memory

The default was three quarters of the machine, which left room for a successor with a zone of its own. A successor now shares the segments. The default therefore spares at most 2 GiB, and is about 31.5 GB there.
The price is that an intruder can take more before the kernel ends it. The old default gave no promise either, since a successor may need more than a quarter.

The need was taken as 140% of the segments. But the branches over them take 11 bytes a name at 160 million, and about 65 at 20 million, where the buckets have just been split.
A segment now counts its branches, and the need is 115% of both. That is 22.3 GB where 22.6 were measured, or 71% of the default. Before the first round the unpacked size had counted, which raised a false alert.

**A new segment was mapped only while a fifth of the address space stayed free.** The allocator never gives space back, and a founding has had over 11 GB on its heap. So the last segments could have stayed on the heap, unpacked.
Space that the heap has freed now counts towards that fifth. This was found by reading.

## Nine gigabytes that stayed on one heap

We had guessed that this site fetched the zone onto its heap. Reading showed a better match. A fetch that ended unfinished kept its tries for the next attempt, and if steps then overtook it, there was none.
Early in a founding those tries are the imported zone and its branches, which are 8.3 GB. Later they would keep replaced segments mapped, so that their room on the disk never came back.
They are now dropped 10 s after steps have got the replica further, unless a source lacks steps again. The site's log was not kept, so the match is not proved.

## Sites that are late or behind

A late site kept its imported image beside the segments that it fetched. It now asks its peers once it has read that image.
If 2f + 1 have sealed versions and lack the first step, it replaces the image by an empty checkpoint, drops the trie, and fetches as a site with an empty disk does. With fewer answers it keeps both, as before.

A site that had a version and fell behind fetched the difference onto its heap, and wrote it as an unpacked image. It now fetches into segments, and writes anew each one whose part has grown by an eighth.
The fetch has its own list of segments, and waits for a running round of the store. The store removes none that the fetch has written.

| A site that is paused from its first segments until the others serve | Before | Now |
|---|--:|--:|
| Largest image, MB | 359 | 65 |
| Peak on the disk; afterwards, MB | 569; 210 | 266; 210 |
| Peak of the heap, MB | 976 | 770 |

The heap shows little at this size, since 32 parts of up to 16 MB may wait for the disk. That bound is the same at any size.

| Option | Why not |
|---|---|
| Give up the unsigned version too, and start again | It would break the rule that a replica never deletes its newest sealed version. So such a site still holds 7 GB of unsigned segments until its fetch ends |
| Fetch into segments only if nine tenths of the zone have one | It was to tell that the first round had ended. But an image drops the segments of all that was signed meanwhile, and the test failed |
| Protect a fetched segment from when it is written | The store removed one in the moment before that, in the first run. A lock now covers it |

## The first signing

| A site's CPU for each name, µs | Before | Now |
|---|--:|--:|
| The first version: passes over the zone, and its salted hashes | 3.6 | 2.5 |
| Execution of the batches | 3.1 | 1.7 |
| Threshold signing | 9.6 | 10.2 |
| Segments and images | 5.1 | 5.0 |
| Assembly | 2.3 | 2.3 |
| Links and files | 2.7 | 2.6 |

The first version was the wait before the signing began, and ran on four threads. It now has up to 16, one pass fewer unless names are held, and one SHA-1 for each leaf of a pass in place of two.
A batch no longer unpacks its leaves to list their keys. The rest of the profile is flat, and the sum fell by only 8%, which is near the noise.

The next run at full size still signed 80,000 names a second, with half of its cores idle and its links full. Each peer was sent about 150 bytes a name, where the two rounds need 67.
**An untested guess:** a batch repeats both rounds, and asks all peers to do so, after about 1 s on the map, while the window lets it take 1.5 s. A full link would then multiply its own load. Two sites were also fetching.

## The check at a start

It takes 0.72 to 0.93 µs a name here, against 0.74 to 0.97 before, in five alternating runs. That is 14 to 19 s for 160 million on eight such cores, and the 43 s that were measured fit hosts that are over twice as slow.
The thread that maps the segments takes under 4% of the CPU. BLAKE3 and SHA-1 take about a fifth, and the rest is unpacking, parsing and copying, with no part over 10%.
So the aim of 10 s is missed. To near it, leaves would have to be hashed straight from their pieces. That is a second implementation of what the seal covers, and was not built.
