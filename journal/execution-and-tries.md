# Execution and the tries, a second pass

## The problem

At 8,000 updates a second between continents, execution, the tries, freeing and the store took 57 µs of a replica's 200 for each update. The aim was 25. **It became 41, so the aim is missed.**
[The first pass](cost-of-an-update.md) had left a flat profile: the largest function had 3.5 µs, and the thirtieth 0.3.

All figures are from a virtual machine with Xeon cores (Sapphire Rapids) that compilers shared, at a load average of 100 to 300 on 32 cores. Equal runs differed by a fifth. So old and new ran on one core at the same time, and only figures side by side can be compared.
The benchmark is `execution-costs 600000 packed` with [a patch](../experiments/bucket-parts) for 3,000 registrars and blocks of 400. Its buckets have about ten leaves, as in a zone of 160 million.

## The floor

It is counted from the code, for that benchmark.

| What cannot be spared, with the present hashes and layout | µs an update |
|---|--:|
| About 160 blocks of BLAKE3, at 12 ns in full lanes: 11 leaves of 10 blocks, and 50 forks in both tries | 1.9 |
| About 17 SHA-1 and 13 leaves unpacked | 1.4 |
| About 200 cache lines read, written or freed, at 10 ns if all overlap | 2 |
| Reading and judging the update, and writing 1.55 leaves, their messages and a link | 3 |
| 760 bytes through LZ4, a checksum and the page cache | 2 |
| **All** | **10** |

## What was done

No root, result or stored byte has changed. Each row is one pair of runs.

| Change | µs an update, before and after |
|---|--:|
| 1. A leaf's outline is written in one pass with gaps for its hashes, and the hosts of many leaves are hashed together. The forks of 64 buckets are one list. BLAKE3's rounds are unrolled. Prefetch instructions take the place of reads, and run some buckets ahead of the unpacking. These were not timed apart | 34.4, 32.8 |
| 2. BLAKE3's blocks are loaded with masks and without branches. The allocator prefetches up to 2 KiB of the next block, and not one line | 32.3, 30.6 |
| The allocator's part of that, taken out of the final code | 28.9, 26.9 |
| 3. A plan encodes its leaf from borrowed records. A version's leaves share allocations of 8 KiB. A read of the books skips the open edits unless some key there has its first byte. Tables use foldhash, and start large enough | With 1 and 2: 37.3, 31.1 |
| 4. The leaf before a name that comes or goes is found once, for the allowance and for the NSEC3 chain. A leaf is unpacked through a cursor, and short fields are copied without a call | 30.0, 27.8 |
| 5. The pool for assembly is used from 1,024 changed leaves, where a trie begins to share work, and not from 1,024 updates and signatures. So a block of 400 no longer changes threads for nothing. The pool for execution begins at 1,024 updates, and not 512. A step is encoded and compressed in buffers that neither grow nor shrink | Only in replicas, and not timed apart |

| All changes, µs an update | Executing | Assembling | Freeing | All | A block of 6 |
|---|--:|--:|--:|--:|--:|
| 300,000 names | 17.5, 13.6 | 16.0, 11.4 | 1.8, 1.3 | 35.9, 26.8 | 461, 431 |
| 600,000 | 16.5, 13.8 | 20.5, 15.5 | 1.8, 1.5 | 39.3, 31.4 | 427, 450 |
| 600,000 | 18.4, 14.4 | 21.2, 16.2 | 1.7, 1.5 | 41.9, 32.7 | 548, 542 |
| 600,000 | 18.2, 14.2 | 21.0, 15.3 | 1.8, 1.3 | 41.6, 31.3 | 579, 544 |
| 4 million | 15.4, 12.6 | 14.8, 12.1 | 1.9, 1.5 | 32.6, 26.8 | 365, 376 |

**Small blocks gained nothing.** They are too few leaves for the lanes and for any prefetch, and half of their assembly is the books' long paths.

Seven real sites on the map had 300,000 names and 8,000 updates a second. Each column is one run, an hour apart. Threshold signing took 30.5 µs in the first and 28.4 in the second, so about a fourteenth of the difference may be the machine's.

| The chair's threads, µs an update | Before | After |
|---|--:|--:|
| `rehearse` and `pipeline` | 29.0 | 22.3 |
| `assemble` | 22.3 | 14.1 |
| `storing` | 3.8 | 3.2 |
| `chores` | 2.3 | 1.9 |
| **All** | **57.4** | **41.5** |

**What it costs.** A block of 512 to 1,023 updates is now executed by one thread, which by calculation takes up to 10 ms longer. That mostly runs beside the block's votes. In a starved cluster the pool had taken 30 to 44 µs an update, where one thread takes about 20.
Queries share the prefetch and the unpacking. In `leaf-costs` on a million names, answers took 2 to 9% less time, and proofs from 7% less to 9% more.

## Hashes of a bucket's parts

A third of the benchmark is unpacking and hashing leaves that have not changed. [This patch](../experiments/bucket-parts) keeps the hashes of two, four or eight parts of each packed bucket, and reads only the parts that change. The three ran on one core at the same time.

| Leaves for each hash, at least | Assembling, µs an update | Bytes a name in memory |
|---|--:|--:|
| 100, which gives no hashes | 16.8 | 175.6 |
| 4 | 14.1 | 180.7 |
| 2 | 13.0 | 187.7 |

At 160 million names, the first step would save 0.03 of a core at the peak and cost 0.8 GB in each replica, candidate and mirror. A core costs about as much as 8 GB, so **it was not taken.**
It would pay where buckets have 20 to 30 leaves, as at 20 to 30 million names. It might also halve the time of a proof, which the patch does not try.

## Wrong guesses

- Rehearsals were thought to be thrown away and done again. The profile shows no block that was executed only when it was final.
- Waiting for memory was thought to be most of assembly, so change 1 was expected to save a third of it. It saved a tenth. The cores' other threads were busy, and the count of instructions mattered as much.
- The allocator's few added instructions gained more than the whole scheme of looking ahead. An atomic change of a count waits for all earlier stores, so the likely cause is that a branch's copy waited for its new memory.
- A search of the overlay's index from an interpolated place was written, and dropped without a run: the top of a binary search is in the cache anyway.
- LZ4's encoder has a faster form with `unsafe`. It would read bytes that registrars choose, so it was not tried. Not compressing would fill the journal 1.7 times as fast, and bring on the images that cost far more.

## What stands in the way

In the replica no function has over 1.6 µs of the 41, and the largest 28 together have 22.

| Left, in the replica | µs, roughly | What would remove it |
|---|--:|---|
| Planning: about 30 rules, each a pass over a few records | 8 | A second, short path for ordinary updates, which would state every rule twice |
| The books' entries, quotas, outcomes, links and messages | 9 | Nothing that is over 1 µs |
| Unpacking and hashing buckets | 6 | The hashes of parts, for memory |
| Copying, hashing and freeing branches, with 16 counts of references each | 7 | Narrower branches, which slow every query. A zone of 160 million has two more levels than this one, or about 5 µs more (estimated) |
| Compression and the step's copies | 4 | Journaling blocks in place of steps, which [was weighed before](cost-of-an-update.md#the-disk) |
| The mempool's part, wake-ups, and putting signatures into leaves | 7 | |

The same code takes 27 µs in the benchmark. The rest is the store, the pipeline, and caches that other threads have emptied between two blocks.
