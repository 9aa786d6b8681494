# The zone's structure

## The problem

One structure has to answer queries (an exact key, or the one before it for a denial), prove leaves to
guards, move between replicas in checkable pieces, and make a new version a hundred times a second
while queries read the old one. Seven replicas on one machine each hold all of it, so bytes count
sevenfold. The same code holds the books, whose keys share long prefixes.

## The hash is not the layout

The hash is a plain binary Merkle tree over the key's bits, defined in `crates/zone/src/trie/mod.rs`.
Hashing the nodes as they lie in memory would have been less code, but it would have made the layout
part of the protocol, and a proof would carry 15 hashes for each 16-way node in place of 4. Every
layout below gave the same root for the same entries.

The price: a prefix that all keys share costs one hash for each bit, up to 160. Skipping such runs
would need the skipped bits in the hash and in every proof. The books, where it matters most, stay
cheap without (below).

## Layouts

`experiments/zone-structure/run` builds the product's own code with other constants. Random keys,
values of 250 bytes, 4 threads, on a 32-core Xeon virtual machine that was shared and busy (load 3 to
24). Repeats of the chosen layout gave `get` between 1,300 and 1,480 ns, so **differences under about
20% mean nothing**. A lookup is of a uniformly random key, reads the whole value, and does not overlap
with the next: the worst case for caches. `apply` includes freeing the version before.

4 million entries:

| Fan-out | Bucket | Bytes an entry | `get` ns | `before` ns | `prove` µs | `apply` 1, µs | 300, ms | 5,000, ms |
|---|---|---|---|---|---|---|---|---|
| 2 | 1 | 688 | 3,217 | 3,562 | 4.6 | 15 | 4.1 | 55 |
| 2 | 8 | 364 | 2,576 | 3,200 | 5.0 | 15 | 4.8 | 47 |
| 4 | 16 | 341 | 1,531 | 1,548 | 3.9 | 13 | 3.7 | 33 |
| 16 | 1 | 927 | 1,560 | 1,735 | 3.3 | 20 | 4.1 | 42 |
| 16 | 8 | 373 | 1,267 | 1,350 | 2.6 | 11 | 3.2 | 26 |
| 16 | 16 | 368 | 1,170 | 1,309 | 2.9 | 12 | 3.0 | 24 |
| **16** | **32** | **368** | **1,298** | **1,296** | **2.8** | **12** | **4.2** | **24** |
| 16 | 128 | 328 | 1,457 | 1,478 | 12.3 | 56 | 9.8 | 57 |
| 256 | 128 | 329 | 1,325 | 1,331 | 12.1 | 54 | 12.3 | 46 |
| `BTreeMap`: no hashes, no versions | | 310 | 1,411 | 1,556 | | | | |
| An array, the place known | | | 510 | | | | | |

1 million entries:

| Fan-out | Bucket | Bytes an entry | `get` ns | `prove` µs | `apply` 1, µs |
|---|---|---|---|---|---|
| 2 | 1 | 703 | 2,244 | 3.4 | 11 |
| 4 | 16 | 356 | 1,509 | 4.0 | 13 |
| 16 | 8 | 477 | 858 | 2.0 | 9 |
| 16 | 16 | 395 | 973 | 3.0 | 12 |
| **16** | **32** | **346** | **802** | **4.0** | **13** |
| 16 | 128 | 346 | 1,045 | 4.4 | 14 |
| 256 | 128 | 352 | 716 | 4.0 | 27 |

The two-way rows use the general code, whose nodes are larger than hand-made binary ones would be. That
inflates their bytes, but not the number of pointers that they follow.

## The choice

Branches of 16, over buckets of at most 32 entries and 16 KiB. Two-way nodes take twice as long to look
up. Larger buckets save a tenth of the memory, and cost four times as much to prove and to change. At 4
million, buckets of 8, 16 and 32 give nearly the same trie; at 1 million, 32 is the smallest in memory.

A branch keeps all 31 hashes of its four binary levels and a bucket keeps its leaves' hashes, so neither
a proof nor a change hashes a neighbour's value. The limit in bytes keeps a dealing of a megabyte from
being copied with every change near it. (Small buckets have since given up their hashes: see [memory.md](memory.md).)

| Entries | Memory | Bytes an entry | `get` ns | `prove` µs | Build s | Read and hash an image, s |
|---|---|---|---|---|---|---|
| 1 million | 0.35 GB | 346 | 802 | 4.0 | 0.3 | 0.2 |
| 2.4 million (most buckets have just split) | 0.90 GB | 377 | 1,339 | 3.9 | 1.0 | 1.0 |
| 4 million | 1.47 GB | 368 | 1,298 | 2.8 | 2.0 | 1.5 |
| 20 million | 6.5 GB | 325 | 1,750 | 6.2 | 9.7 | 7.1 |

Skewed keys (a tag, a second of expiry, an identifier; 1.5 million of them with one-byte values): 72
bytes an entry, 650 ns for `get`, and 146 µs for a version that adds 50 at one end and removes 50 at the
other. At 5,000 updates a second that is 1.5% of a core.

## What was guessed wrong, and what is left

- The estimate on paper for 4 million was 337 bytes an entry. Resident memory says 368. It was measured
  just after building: fragmentation after days of updates has not been.
- A cold lookup takes over a microsecond. On this machine merely reading 250 bytes at a known place takes
  510 ns, so the layout can win back at most the rest.
- Huge pages took `get` to 830 and 1,081 ns in two runs, against 1,325 and 1,480 just after. The first
  attempt showed nothing, because glibc 2.36 gave them only to its main arena (94 MB of 1.4 GB). With a
  single arena they work, but reading an image takes 8 s in place of 1. An allocator that asks for huge
  pages on all threads came next: see [query-speed.md](query-speed.md).
