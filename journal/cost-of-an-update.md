# The cost of an update in execution, the tries, signing and the store

## The problem

An update cost a replica about 220 µs, and the target was 80. About half lay in four stages: execution, the tries, threshold signing and the store. A site also wrote 4 kB for an update, where the target was 1.
[Parallel execution](parallel-execution.md) has a file of its own, since it saves no CPU.

All figures are from a virtual machine with EPYC cores (Zen 5) and a load average of 70 to 170 on 32 cores. **Equal runs differed by up to a half.** So variants ran at the same time on one core, or are compared by their shares of a profile.
`execution-costs DELEGATIONS packed` now puts the zone into packed segments, and counts the time of all threads. Before, it left out whatever ran on a pool.

## The roofline

Microseconds for an update on this processor, in a zone of a million names, whose buckets have 15 leaves. An update changes 1.55 leaves, which nearly always lie in one bucket. The floors are counted, and not measured.

| Stage | What cannot be spared | Floor | Before | Now |
|---|---|--:|--:|--:|
| Execution | Reading 300 bytes, 3 SHA-1, about 10 misses of the cache, and writing 2 leaves, 1.55 messages and a link | 3 | 14 to 18 | 11 to 12 |
| The tries, on the heap | One bucket and 2.5 branches copied, which are 9 kB from memory, and about 70 blocks of BLAKE3 at 7 ns | 3 | 16 | 12 |
| The tries, packed | Also 15 leaves unpacked and hashed, each with one SHA-1 and 10 blocks | 6 | 31 | 21 |
| Signing | 1.55 signatures of 4.5 µs on the curve | 7 | 11 | 11 |
| The store | 1 kB through a checksum and the page cache | 1 | 43 | 10, between images |

So execution and the tries are still three to four times their floors. Their profiles are flat: no function has over 7%, and the largest ones wait for memory.

## What was done

| Change | Its own gain |
|---|---|
| 1. A draft keeps each old leaf beside its edit, and takes the new links from the old ones in one pass. It looked a changed leaf up about eight times, and in a packed segment each lookup unpacks it. A commit copies the overlay's index in large pieces, and a rebase leaves it alone | Execution: 13.0 µs became 10.9 on the heap, and 17.8 became 9.1 to 12.7 packed |
| 2. A change unpacks each bucket once and not twice, into one buffer, and hashes the leaves and forks of 16 buckets together (`trie/change.rs`). The lanes of BLAKE3 load short blocks with masks. The two were not timed apart | Assembly: 12.9 became 9.8 on the heap, and 26.8 became 16.0 to 18.1 packed |
| 3. The allocator prefetches the next free block (`crates/alloc`) | Its share of a whole replica fell from 11.8% to 8.0% |
| 4. Batches of over 32 messages take turns on eight lasting threads. Each had a thread to itself while it waited for its peers, which was a new one above 256 messages. A packet that comes after the end no longer has the stack cleaned | **None that could be measured** in blocks of 150. It is what lets hundreds of batches be in flight |
| 5. SHA-512 in eight lanes, for SIG(0) and for one of a share's two calculations | SHA-512 was 6.6% of a signature alone and 10% in a replica, and half of that remains. About 1 µs an update, estimated |
| 6. In the minute after an image, the next image and its segments wait for a journal of 160 MiB | 31 µs and 2.9 kB an update became about 0.3 kB, with a tenth of the rounds |
| 7. Steps and blocks of 16 KiB or more are compressed with LZ4 | Steps: 728 bytes became 432. Blocks: 301 became 167. It costs about 1.4 µs, at the 750 MB a second of `lz4 -b` |

The whole of `execution-costs 1000000`, with old and new on one core at the same time, and one thread each. The packed zone ran twice.

| µs an update | Heap, before | After | Packed, before | After |
|---|--:|--:|--:|--:|
| In a block of 2,000 | 22.8 | 17.9 | 42.7, 44.1 | 29.1, 29.4 |
| Of 400 | 25.1 | 19.9 | 39.7, 42.4 | 28.6, 30.7 |
| Of 120 | 30.5 | 23.2 | 48.4, 50.5 | 32.3, 34.8 |
| Of 30 | 36.0 | 29.6 | 58.0, 56.4 | 44.1, 41.9 |
| A whole block of 3 | 161 | 195 | 225, 234 | 202, 229 |

The last row is unfair to the new program, since the old one had the core to itself by then. With both running throughout, on 200,000 names, 257 to 296 became 242 to 255. **So small blocks gained a tenth at most.**
Most of such a block is the books' own paths, and it is a small part of the milliseconds that a block costs elsewhere.

Four real sites with 300,000 names, 400 registrars and 3,000 updates a second shared three cores. Each column is one run.

| One replica, µs an update | Before | After changes 1 to 6, in a window without an image |
|---|--:|--:|
| Segments and images | 30.9 | 0.3 |
| Assembly, and freeing | 25.7 | 18.8 |
| Execution | 21.8 | 16.1 |
| Threshold signing | 16.0 | 15.5 |
| The pipeline, the store and its system calls | 12.5 | 9.9 |
| **These stages** | **107** | **61** |
| The whole replica | 206 | 161 |

| Bytes that a site's files grew by, for an update | Before, over 15 s | After all changes, over 76 s |
|---|--:|--:|
| Steps | 732 | 432 |
| Blocks and votes | 315 | 180 |
| The archive | 170 | 193 |
| Images | 779 | 98 |
| Segments | 2,170 | 229 |
| **All** | **4,166** | **1,132** |

## The allocator

A ninth of the benchmark was one instruction in mimalloc: the load of the next pointer from a free block. mimalloc does not give back the block that was freed last, but goes round its page, and in a heap that also holds a zone those blocks are in no cache.

| Share of `execution-costs` in small allocations | |
|---|--:|
| mimalloc as it is | 11.0% |
| A stack of 16 freed blocks for each thread and size ([the code](../experiments/allocator-stacks)) | 4.9%, and about 1.3% in the stacks |
| **A prefetch of the block that the new one points to** | 4.5%, with the wrapper |

The stacks were built first. They need 150 lines with `unsafe`, pin pages that the allocator would give back, and do nothing for values that last as long as a block. The prefetch is two instructions. If a later mimalloc clears that word, only the gain is lost.

## The disk

Most of what was written was not the change, but the images and segments that let the journal be dropped. Each change can be written only once if the journal may grow, and the price of that is a longer start.

| Option | Verdict |
|---|---|
| Journal only blocks and signatures, and execute again at a start | About 400 bytes an update. But a start would be as slow as execution, a successor would execute its predecessor's unverified input, and peers need the steps |
| Steps with differences in place of whole leaves | A replay merges steps and crosses gaps only because they hold whole values |
| A larger journal always | A quiet site would start slowly and need more disk, for no gain |
| **A larger journal for a minute after each image** | Chosen. A peak is just when the journal fills sooner than that. It is at most eight times the zone, and needs ample room on the disk |
| zstd in place of LZ4 | Steps shrink to 0.55 and not 0.62, and blocks to 0.50 and not 0.56. It would put a C decoder before a predecessor's files |

The first version had no bound by the zone's size, so a tiny zone's journal could reach 256 MiB. The test that disks stay flat would have found that, and was run only after the bound was added.
It also took the first signing for a peak. Compression begins only once a version of level 9 is stored, because an earlier release would take a compressed record for damage.

The simulator's checker of durability searched the journals for a block's plain bytes, and so failed falsely on any large block. The few seeds that were run first have none.

**The price is a slower start.** One of four sites with 300,000 names was killed after 35 s at 5,000 updates a second, with all on three cores. Each column is one run, and the old one's result depends on where in its cycle of images it was.

| | Before | After |
|---|--:|--:|
| Its journal, MB | 27 | 66 |
| Until it had loaded again, s; CPU-seconds | 1.3; 0.9 | 5.7; 3.6 |
| Its peak of memory before the kill; when it had loaded again, MB | 550; 268 | 606; 376 |

A full journal of 160 MiB would take about 8 CPU-seconds. A warm recovery replays the same, and was not timed in a peak.

**A large zone still misses 1 kB in a long peak.** A round of segments writes up to three times what differs, so by calculation a zone of 4 million or more writes 1 to 2 kB more for each update once a peak has lasted half a minute. Only a further level of segments would end that.

## Wrong guesses, and what is left

- New threads and their fresh pages were expected to be a third of signing. On this processor a replica's signature took 10 µs and the benchmark's 7.2 to 8.5, so there was little to gain.
- Segments were thought to cost 10 µs an update. With a small zone they were the largest stage of all.
- The books were thought to be cheap since the [chain of changes](chain-of-changes.md). But each registrar in a block changes two entries, whose buckets are hashed whole. By count that is 2 to 4 µs an update. One entry for both would halve it, and needs a conversion in the raise.
- A packed bucket still hashes all its leaves for one change. Keeping their hashes would save about 10 µs, and cost 32 bytes for each name where 110 are the whole budget.
- A segment that the replica has just written is unpacked and hashed again. That is over half of a round, and stays, because the old segment is deleted on its word.
- **Algorithm 13 got only the lasting threads.** A signature takes 31 to 35 µs. A third is AWS-LC's multiple of the base point, and a fifth is the hashes and reductions for nonces and masks. The next step would put secrets into new code.
