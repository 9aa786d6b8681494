# Segments: a warm recovery that does not copy the zone

## The problem (bug 395)

Every ten minutes a candidate read its predecessor's image onto its own heap, and wrote all of it again. At 4 million names that
took 3.5 GB of memory and wrote 1.27 GB. At 20 million it would be 0.9 TB a day. The copy was what kept the Rule that
nothing passes between incarnations but verified bytes: a file that the old replica can still write cannot be shared.

## The design

The zone lies in files of 8 to 16 MiB that only the warden writes. Both replicas map them. [docs/recovery.md](../docs/recovery.md#segments) says what users see.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who writes a segment | The warden, from bytes on a socket, on a thread for each replica | A rename of the replica's own file: a kept mapping still writes to it. A sealed memfd does not survive a reboot, and this kernel lacks fs-verity |
| What a change costs on the heap | A *patched* bucket: new rows and the changed values, 0.8 kB. The other values stay in the segment | A copy of the bucket, 6 kB at 20 million names. By calculation, 10,000 updates a second would then put the whole zone on the heap beside its segments |
| What covers a segment's bytes | A seal and a Merkle path in each, and one layout for given entries | The newest seal alone. It does not cover entries that were replaced since, so a thief could put any bytes there |
| How the live trie moves into a new segment | All versions of a trie share a catalog, and `apply` takes up what is new in it | A call in the pipeline. Following, fetching and signing each carry a trie of their own, and each would need it |
| From which version a segment is made | The newest stored one, each time | One version for a whole round, which keeps all replaced segments in memory, and leaves thousands of changes for the signing thread to carry over |
| Names | Random, drawn by the warden, and the same in every folder | The replica's choice. It could swap a file under a name, or give one file 65,000 links so that its successor can make none |
| A cold recovery | Writes a whole image as before, and segments once it is in force | Segments at once: the fetched version is held meanwhile, so the site would need three copies in memory |
| Freeing | One `unlink` at a time, with rests | [Shrinking](freeing.md), which would end a process that still maps the file |

**A mapped file has a new enemy, the administrator.** `dd` or `cp` into a segment would change a running replica's answers. So the warden takes a read
lease on each descriptor before it passes it on, with the replica as the one to be signalled. The kernel then ends the replica before the writer's `open` returns.
A lease alone would also have kept a thief from changing a verified file, with no warden. It would have let the thief end each candidate, though.

**How much may differ.** If a share *d* of the zone differs from its segments, each recovery writes *d*, and a segment is written anew when 2*d* of it differs.
At 20 million names and 10 updates a second, which change 0.55 GB a day, *d* = 3% gives 27 GB for 144 recoveries, 9 GB of segments, and about 4 GB of renewals and further images.
That is 0.04 TB, by calculation and without the books. At 300 a second it is about 0.45 TB. Segments are replaced at 32 MB/s at most, so under a heavy load *d* rises instead.

## Figures

All are from a virtual machine with 32 cores and ext4, at a load average of 80 to 380, so the times are long and noisy. Each is from one run, unless two are given.

**Four sites, 1.25 million names** (400 MB, with buckets as full as at 20 million), 300 updates a second.
`experiments/segments/watch.py septet-lab recovery --sites 4 --site 2 --size 1250000 --qps 10000`:

| | Whole images | Segments |
|---|--:|--:|
| A site's memory before a warm recovery, MB | 756 | 703 |
| Its peak during it, MB | 1,467 | 900 |
| Written by it, MB | 401 | 3 to 12 |
| Its time, s | 4.4 to 6.2 | 2.2 to 3.5 |
| A cold recovery, s | 4.6 | 6.1 |
| Answers per CPU-second, at 80,000 queries a second for each site | 58,591; 44,260 in a disturbed run | 58,038; 58,002 |
| Updates' p99 in those runs, ms | 94; 579 | 101; 116 |

A process has about 100 MB whatever the zone, which is half of the rise to 1.28 here. A cold recovery runs the same code in both columns until it has ended.

**One store, 20 million entries** (6.3 GB), on ten cores. `cargo run --release --example segment-costs DIR 20000000`. In this run 2.5% of the zone had changed, and as much again had no segment yet, which has been mended since.

| | On the heap | In segments | The candidate |
|---|--:|--:|--:|
| Private memory, GB | 8.4 | 0.4 | 0.9 |
| Shared memory, GB | | 6.0 | 6.2 |
| A lookup, ns | 568 | 615 | 583 |
| A change, µs | 21 | 16 | 24 |
| A guard's proof, µs | 11 | 21 | 24 |

Writing the segments took 95 s, with rests, and did not raise the peak. The candidate verified them and wrote 303 MB (4.8%) in 9.9 s, and loaded again in 5.7 s.
Two such processes take 1.13 times the memory of one. Proofs are slower since a segment has no leaf hashes. They now hash a bucket's leaves as one batch, and that was not measured.

Asked for 10,000 updates a second at 1 million names, the cluster saved 3,341 with segments and 3,034 without, so that rate was not reached either way.
A site then wrote about twice as much with segments, and its peak was 1.05 GB against 1.24.

**What a day writes.** Four sites had 0.86 GB and 300 updates a second for 200 s, and one was recovered every 40 s. It wrote 8.3 kB of segments and 0.9 kB of journal for each update.
Each recovery wrote 2.8 to 3.4% of the zone, and the books. Those had 28 MB, which makes 6 to 7% of so small a zone, and do not grow with it. Scaled to 20 million names and 10 updates a second,
that is 30 GB of images and 7 GB of segments a day, and by estimate 2 GB for renewals: 0.04 TB. No whole day was run.

**Against `9c93cd50`,** in alternating runs of release builds, replicas with segments gave 44,400 and 44,300 answers per CPU-second, and the old ones 44,000 and 41,400:
`septet-lab bench --sites 4 --size 1250000 --qps 60000 --updates 300 --seconds 12 --refresh off`.

The aimed search ran every second case of its two new scenarios, 1,554 runs, and none failed.

## What went wrong

- **The heap did not shrink.** After the move into segments a replica kept 358 MB of 620, where 95 were live. The allocator gives back only whole huge pages, and half of them
  held a page of branches. For 30 s after such a move it is now told to give back small pages too. An idle cluster keeps old versions for about 12 s, and holds both copies of what is written in that time.
- **The allocator never gives back address space**, so a replica near `memory_mb` cannot map a zone that it once had on its heap. Raising the limit would let a thief take more memory.
  Such a replica writes the segments without mapping them, and its successor maps them.
- **Bug 435, found by a review on real processes.** Landlock has no rule for `open` with access mode 3, and the kernel counts that as a writer. As root, an old replica so broke
  its successor's leases. The filter now refuses that mode. A refused `open` for writing also counts as a writer for an instant, so the warden waits up to 2 s in all for a process's leases.
  A thief that runs as root with very many threads may outlast that, and its successor then copies the segments. For other users the files' mode stops it.
- **Deleted segments went unnoticed**, since the replica had them mapped, and an idle one writes no image. It now lists them every 2 s.

## What would stop 160 million names

This is not measured. Its 51 GB are 4,096 segments, and verifying them would take about a minute on eight threads. Founding and a cold recovery still hold the zone on the heap, about 67 GB, and the cold one beside the old replica.
The move into segments would then take about 13 minutes at the pace above. A recovery that begins before its end starts it anew, so the refresh period must be longer than that.
An import takes about 530 bytes a name, or 85 GB, and an export holds the whole zone.
