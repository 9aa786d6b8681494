# The first signing goes straight into segments

## The problem

A site kept three things until the zone was whole: the imported image, a journal with every signed leaf, and the signed segments. That was 4.5 times the packed zone on the disk.
The imported zone lay unpacked on the heap, which would have been 31 GB at 160 million names.

No image could be written on the way, since it would have held all that was still unsigned. Without an image, no part of the journal could go.

## Options

| Option | Why, or why not |
|---|---|
| Do not journal signed leaves | A version would then count as stored before it could be loaded. Peers that are behind need those steps too |
| Images that refer to the imported one for the rest | A third kind of file to load, inherit and prune, and the imported image stays to the end: 1.35 zones |
| Segments without a seal, which `site join` writes | They need a check of their own against the genesis. The salt is chosen in the first block, so they would all be hashed anew anyway |
| **The first sealed version is written as segments, unsigned as it is** | They are ordinary segments under an ordinary seal. So the ordinary rounds and images run during the first signing, and its special cases were deleted |

So a kill needs no new argument. The folder always holds an image, its segments and the steps since.

The imported image is packed, at 40 bytes a name. A replica keeps those bytes on its heap until the first round has replaced them: 6.5 GB at 160 million. Mapping them would not lower the peak, since segments are locked in memory too.

## Holding the signers back

The first round writes the whole zone, and signed leaves would pile up on the heap meanwhile. So while it writes, the store takes no further version once its journal has a 32nd of the zone.
The pipeline then waits when 32 versions are queued, and the leader's window of batches fills. Rounds use up to eight writers and no rests before the zone is whole.

## The reserve

The warden's reserve grows with the stored zone, and never shrinks under one incarnation. On a disk of 32 GB it would have taken 12 GB early on, and the last segments would not have fitted.
That was found by reading, and no run was large enough to show it. Until the first whole seal, a share now needs four times as much free room.

## Figures

One site of four, by `experiments/founding/measure.py`, on three busy cores and with files in memory. Each figure is from one run. "Before" also has the old import and the slower execution.

| | 160,000, before; now | 1.6 million, before; now |
|---|--:|--:|
| Peak of the disk, MB | 89; 96 | 793; 211 |
| The disk afterwards, MB | | 176; 181 |
| Peak of memory, MB | 296; 302 | 1,247; 546 |
| CPU until it serves, s | 3.2; 3.6 | 45; 47 |
| Written, MB | 111; 112 | 743; 1,136 |

A zone of 160,000 names is too small for segments, so nothing changes for it.
The cost is half as much again in writes, for the unsigned segments and the images on the way. Signed leaves still pass through the journal, but do not stay there.

With `KILL_EVERY=13`, a founding of 800,000 names lost one replica and then all four to SIGKILL, and went on to serve. The disk of the site that was killed twice peaked at 231 MB, about twice its final size.

A founding of 8 million ran on a fifth of a core for each site, and was stopped at 11%. Its first version took 110 s, which the cluster sat out, with frequent changes of leader afterwards.
The first round then held the signing back, and peaked at 1.5 GB of memory and 848 MB of disk. The imported image had 339 MB.

For 160 million that projects to 17.6 GB of segments, and at most 2.5 GB of journal and images beside them. The memory is highest at one of two moments.
In the first round it holds the imported bytes, their segments and up to three sets of branches, which is about 21 GB. At the end it holds the segments, their branches and what waits, which is about 23 GB. Neither was measured at that size.

## The end of the first signing

Five tests of segments failed after this change. Rounds were due only when the journal had grown, so nothing followed the last batches. They stayed on the heap, and an idle cluster kept its large image for good.
Under updates the next round came late, and in the middle of a recovery. Now one round and one image are due when the zone becomes whole, as they are when it gets its salt.

The tests' zone of 230,000 names has 45 MB unsigned and 73 MB signed. It passed the limit of 64 MiB near the end, got its segments a moment before that, and had a quarter of them written again.
So before it is whole, a zone needs twice that size. A first attempt waited for 64 MiB of journal instead. It changed nothing, since that journal reaches 71 MB.

## A site that starts late

At 160 million names, two sites that started one to three minutes after the others fetched the zone onto the heap, and then found no room on the disk for its image.
Only a process that had loaded nothing fetched into segments. These had loaded the imported zone, so they fetched as one that is merely behind. But they had no sealed version to build on, and so fetched everything.
Such a fetch now goes into segments too. That is safe because the store writes and removes none until it has a version.

A site that has a sealed version still fetches the difference onto the heap. During the first signing that is all that was signed meanwhile, also during its first fetch.
To stream that too, the fetch and the store's rounds would have to take turns. The change was tested with 460,000 names, and not at full size.
[They now do](founding-on-a-full-machine.md#sites-that-are-late-or-behind).
