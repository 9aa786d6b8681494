# Moving a zone without holding it

## The problem

160 million delegations take 17.6 GB in [packed segments](packed-segments.md), and a site was to have 32 GB of memory and 32 GB of disk. A cold recovery fetched unpacked chunks (39 GB) onto the heap,
wrote them as an image, and made segments only once it was in force. Measured at 8 million names and scaled, that needed 87 GB. The limit on memory and the disk's reserve also counted unpacked bytes, so such a site would have taken no update.

## A cold recovery

Chunks now travel packed, and the candidate turns each finished prefix into a segment while the rest is still coming. A segment must carry a Merkle path to a seal.
The candidate has that from the outlines, which give the true hash of every part that is still missing.

| Question | Chosen | Against |
|---|---|---|
| What travels | Chunks as before, packed | Whole segments would spare one packing and one check, and 4% of the bytes. But a reply of 5 MB does not fit the limits that catch dripping sources, and a change could not be patched |
| How to do without a second copy | The old replica *adopts* the new segments, as if it had written them, and removes its own after its next image | See below |
| The checkpoint of a fetch | The segments themselves. Each names its prefix and carries its proof | An image that lists them would rewrite all unfinished parts every few seconds, and race with the writers when it prunes |
| How far the candidate may be ahead | An eighth of the zone, counted in the names of links | Free room on the disk says nothing on a shared disk, and nothing of memory |

**Who gives up an old segment** was the hard question. The first idea was that the warden removes it once the candidate has written a replacement. That fails three times over.
The warden reads no segment, so a hostile candidate could erase the site. The old replica has the file mapped, so neither disk nor memory would be freed while it serves.
And its image holds what differs from the *old* segment: with another one underneath, a name that was added and deleted again in between would come back, and the folder would not verify.
Adoption needs no new rule for deletion. The old replica's version never changes, so blocks that only this site has stay in its image and journal, and the simulator's check of every deletion applies as it is.
The price is a third check of each name.

**An old replica that does not give way** may be down, or hostile. After 20 s the candidate stops waiting. If the disk lacks the room, it takes the old segments that verify, as a warm recovery would, and patches them.
That is no longer cold, and it says so. The other choice was to fail, which would have let an intruder keep its successor out by doing nothing.
A replica whose successor has been lent the reserve may not link that one's segments, or it could get the reserve's room by keeping them.

**The reserve** is for a whole copy if the disk has room for that, and otherwise for an image. No argument was found that makes the small one as strong. An intruder can replace its segments with junk of the same size,
and the warden cannot tell. Its successor then needs room for the whole zone, and an operator must delete the old data.

**What differs from the segments** was allowed to be 2.5% of any zone. At 160 million that is 4 million patched buckets and a copy of nearly every branch, or about 3.7 GB in each of two replicas, by calculation.
It is now at most 270 MB of entries, which is 0.7% there. A changed leaf then costs about 8 kB of rewritten segments, in place of 2.

### What went wrong

- **Two faults on a tight disk**, found by a test with 44 MB of segments and 30 MB free. The candidate left the old replica too little room for the image without which that frees nothing.
  And if the last parts had arrived before a write failed, the fetch counted as finished, so the fallback was never reached.
- **Open: room that came back late.** After those fixes the same test ended in the fallback. The old replica had removed two segments, and 20 s later their room was still not free. The cause was not found.
  In five other trials on an idle cluster the old replica let go of its removed segments within 12 s, but for one segment, which was probably wider than its replacement.
- **Chunks of twice the size** pack better, by an estimated 4%. But at the end of a fetch idle connections repeat what others are sending, and with 230,000 names that made 58 MB of a zone of 36. It was taken back.

## Exports, `sync` and mirrors

An export must be of one version, and its source may be replaced halfway. To print parts as they come would need another source with that very version, which none keeps.
So the parts go into mapped scratch files, are checked there on all cores, and can be patched to a later version as before. The heap holds only the branches. The price is 125 bytes a name of scratch space.
`sync` and `follow` fetch the same way, and `sync` merges the two zones part by part. `--zonemd` sorts by name, and still holds all leaves.

A mirror has no disk, so it keeps packed parts on its heap. Each part has its own table of name servers, so its size matters:

| Names in a part | 196 | 784 | 50,228 |
|---|--:|--:|--:|
| Bytes a name | 132 | 122 | 109 |

A mirror that has nothing of a large zone therefore asks for parts of 1 MB. For a small zone that lost all progress on a slow link, since a part took longer than the test's period.
Changes are unpacked, so a thread packs those parts anew that have grown by a sixteenth. A replacement still needs two zones. Sealed `memfd`s would let the successor share the parts,
but each would then need a seal of its own, as a segment has. That was not built.

## A transfer that outlasts a recovery

An old replica cannot stay for its transfers, since its secrets must go. A successor cannot go on with one, since it lacks that version. A mirror holds no share and outlasts recoveries, but was itself replaced every ten minutes.
Its replacement now waits for running transfers, for a time that the clean successor derives from the size of the zone. To let the old process linger beside its successor would have needed three zones, and left it its sockets.
A transfer from a replica is still cut off.

The first version had two faults. The pid file named the successor before the handover, so on a busy machine a client that went by it could still reach the old process, which was about to end.
And a transfer counted only while its thread ran, which is about 160 kB ahead of the socket. A secondary that was slow at the very end could lose the closing SOA. The connection now does the counting.
The warden hears of a transfer up to 100 ms late, so one that begins just before the handover is still cut off, when it has hardly begun.

## The check

A segment's check spent about 18% on splitting each leaf again, and 11% on finding the halves of each bucket. Leaves that share their shape and their servers with one that has been split are no longer split, and buckets are hashed level by level from their keys.
On one EPYC core, the best of 40 runs in three alternating pairs went from 608, 638 and 863 ns a name to 547, 567 and 726. The profile is flat now. At 0.55 µs, 160 million names take 11 s on eight cores, before the image and the journal. So the target of 10 s for a start is missed.

## Figures

`experiments/streaming/zone-costs.py`, with four sites on four shared cores of a machine at a load average of 100 to 180, and files in memory. Each is from one run without updates, so wall times say little and are left out.
The runs of the new code still had the larger chunks. A run of 8 million names was given up, since its first signing did not get the cores.

| Peak heap, MB; CPU-s | 160,000 | 1.6 million | The same, before | 160 million, calculated |
|---|--:|--:|--:|--:|
| State in segments, MB | None | 175 | 175 | 17,600 |
| Start | 156; 0.7 | 272; 1.9 | | |
| Warm recovery, both replicas | 312; 0.6 | 301; 2.0 | | 23 to 25 GB with the segments |
| Cold recovery, both replicas | 282; 0.9 | 596; 6.1 | 823; 2.3 | 25 to 27 GB with the segments |
| Its peak on the disk; what it fetched, MB | 74; 28 | 307; 207 | 548; 391 | 21,500; 19,900 |
| Export with owners | 131; 0.7 | 156; 6.3 | 541; 4.6 | 2 GB, and 20 GB of scratch files |
| A mirror's first fetch | 87; 0.3 | 253; 1.3 | 534; 2.2 | 20.5 GB |

At 1.6 million names the whole zone fits into the 32 parts that may wait for the disk, and into the candidate's least lead. So these runs do not show those two bounds: the last column rests on the constants, and on 11 bytes a name of branches in each process.
Only the test on a tight disk shows the old replica making room. The cold recovery before did not include writing the segments, which followed it. 19.9 GB take 170 s at 1 Gbit/s, which leaves 10 s of the three minutes. Lying sources were not timed.

## Repeated parts

A cold recovery of a small segmented zone transferred 59 MB, which is over the 1.5 zones that its test allows. A connection with nothing else to do repeats a part that another source is sending, and every source could do so for one part.
Now at most f + 1 sources work on a part at once. The gain was not measured apart from that test.
Packing also shortened the transfer in `sources_that_stall_are_named_and_passed_over` to 4.5 s, which is less than the 5 s that a stalled source has. Its zone grew from 30,000 to 51,000 names, which restores the transfer's length. Its assertion is unchanged.
