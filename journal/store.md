# The store

## The problem

A version must be on disk before it is acknowledged, so a commit's latency is part of every update's.
Keys are hashes, so the changes of one version fall all over the key space. Queries are answered from
the trie in memory: the store is read once, at start, and never searched.

## The options

`experiments/store`, with 4 million entries of 250 bytes: 2,000 commits of 20 random changes, then 1,000
of 300, each synced. Then all is loaded into a trie on 4 threads, and its root compared. Two runs, both
shown where they differ, on ext4 in a 32-core virtual machine that was shared and busy (load 3 to 12).
Its disk syncs in 0.3 ms; a slower one would add to every column.

| | redb 5 | heed 0.23 (LMDB) | Journal and image |
|---|---|---|---|
| Commit of 20, p50 ms | 1.6, 2.0 | 1.2, 1.1 | 0.35, 0.54 |
| Commit of 20, p99 ms | 2.4, 7.7 | 1.8, 3.2 | 0.51, 5.7 |
| Commit of 300, p50 ms | 14, 17 | 14, 10 | 1.1 |
| Commit of 300, p99 ms | 22, 23 | 25, 15 | 1.5, 6.2 |
| Written by a commit of 20, kB | 277 | 242 | 5, and its share of an image |
| Written by a commit of 300, kB | 3,048 | 2,690 | 74, and its share of an image |
| First write, s | 8.6, 8.0 | 2.2, 2.4 | 3.0, 1.7 |
| On disk at first, MB | 1,195 | 1,179 | 1,096 |
| On disk afterwards, MB | 1,323 | 1,317 | 1,181 |
| Load, cache dropped, s | 18, 16 | 3.4, 2.8 | 3.2, 4.6 |
| Load, cached, s | 9.5, 9.1 | 1.7, 1.6 | 2.0, 1.8 |

Bytes written are those passed to `write`. The first run read the kernel's `write_bytes`, which charged
heed 51 MB for a commit of 14 ms: more than this disk can take, so that figure was dropped. "Cache dropped"
is the guest's cache only. The journal here is a plain file, not the runtime's blob. `commonware-storage`
was not measured.

## The choice

An append-only journal of checksummed versions, and now and then an image of the whole trie.

A copy-on-write B-tree rewrites two or three pages for each change of 270 bytes, to keep up an index that
nothing here reads. The journal commits 300 changes about ten times as fast. With a new image whenever the
journal reaches a quarter of the old one's size, it writes five times its own bytes in all, which is still
a seventh of what heed writes. It also needs only the runtime's blobs, so the same code runs in the seeded
simulator, where neither database can.

At 20 changes a commit, any of the three would do, and heed loads as fast. What the choice costs:

- Recovery from a torn write is our code to get right, not a library's.
- While the next image is written, the disk holds two, and the journal.
- **An image must be synced as it is written.** Synced once at its end, it stalled one commit beside it for
  319 to 414 ms, in each of six trials. Synced every 8 MiB, the worst commit took 7 to 10 ms, and the image
  only 1.3 to 3.0 s in place of 1.2 to 2.4. The p99 hides this: it was under 5 ms either way.
- **Removing a large file stalls commits too**, as we found later: see [freeing.md](freeing.md).
- **Replay is slower than reading an image.** The image's 4 million entries load in about 1 s. The journal's
  340,000 changes take 3.8 s version by version, and about 1 s if they are merged and applied once, as in the
  table. So it is the time to start, not the disk, that limits the journal's length.
