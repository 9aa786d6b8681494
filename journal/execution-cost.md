# From a notarized block to a sealed version

**Problem.** Apart from the curve, an update cost each replica about 80 µs between its block's notarization and its version's
seal. One thread did all of it, which capped a replica below the 20,000 updates a second that were wanted. The aim was 35 µs.

## The benchmark

`cargo run --release --example execution-costs -- 4000000` needs no cluster. It signs a zone like Larkspur's with blank signatures,
and pushes blocks of Larkspur's mix from 400 registrars through rehearsal, assembly, rebase, encoding and freeing. Three versions wait
for signatures at any time, the history of names is full, and outcomes are being forgotten. It prints the thread's CPU time in the
fastest of eight rounds, and the zone's root, which no step below changed.

The machine (32 cores of an AMD EPYC) was shared, with a load average of 20 to 200. Most of this work waits for memory, so
**the same binary varies by a fifth**.

## The steps

Microseconds for an update in a block of 400. One run each, with 4 million delegations unless it says otherwise.

| | Execute | Assemble | Rest | All |
|---|--:|--:|--:|--:|
| Before | 39 | 31 | 6.2 | 76 |
| 1. Updates and drafts work on the leaves' bytes | 32 | 28 | 7.7 | 67 |
| 2. Overlays share their commits, and entries are encoded at their size | 17 | 30 | 4.0 | 51 |
| 3. The trie hashes sixteen nodes at once (250,000 delegations, where 25 became 21) | 20 | 21 | 4.2 | 46 |
| 4. Reads are prefetched in groups, and a registrar is read once for a block | 19 | 19 | 5.8 | 44 |

1. Each update decoded the apex and its delegation several times, into B-trees of reference-counted buffers. Now records are slices of the leaf
   and of the message, in one sorted vector. The draft compares leaves in place, and patches their counts, links and signatures.
2. A speculation cloned all unsigned edits, and each rebase went through all of them for every speculation. So an update cost more the further
   signing was behind. Now clones share the commits and one sorted index. Also, `borsh::to_vec` took a kilobyte for each entry of a dozen bytes.
3. A change first builds its nodes and marks their hashes stale. Then all its paths are hashed together, level by level (`trie/rehash.rs`). The
   hash of a trie is the same as before.
4. Of 32 updates, the leaves, pages and outcomes are fetched together, and so is all that 64 changes will copy. The history's queue now holds
   each page's last time, so dropping a page does not read it. Keys in the books share fewer leading bits, each of which costs a version a hash.
5. Versions of 64 signatures and outcomes or more are assembled on a second thread. Smaller ones are not worth two wake-ups.

## Options for the hashes

| | |
|---|---|
| Keep each leaf's hash in its bucket | 140 MB at 4 million ([memory](memory.md)), and inner nodes stay as slow |
| SHA-256, which the processor has | An inner node takes two of its blocks, and the format of proofs would change. Not built |
| The `blake3` crate's `hash_many` | It is hidden and unstable, and takes only whole blocks, so it cannot finish a leaf. Not built |
| **Sixteen lanes of our own** | 180 lines in `crates/simd`, with [its safeguards](simd.md). Assembly takes 16 µs, and 24 with `SEPTET_SIMD=off` |

## The result

Five runs before and five after, at 4 million, mostly in turns, at load averages of 29 to 128. Three of those after had two more small savings
of allocations.

| Microseconds | Before | After |
|---|--:|--:|
| An update in a block of 400 | 76 to 84 | **31 to 43** |
| of which execution | 39 to 50 | 13 to 19 |
| of which assembly | 26 to 32 | 14 to 18 |
| An update in a block of 30 | 77 to 103 | 53 to 67 |
| A block of 3 | 322 to 444 | 261 to 372 |
| A leaf of the first signing | 3.4 to 4.6 | 2.1 to 2.8 |
| An update in a block of 400, with 40 versions unsigned (250,000 delegations, one run) | 104 | 46 |

So 35 µs was reached only in the run with the least load.

- **Real replicas.** Seven on 8 cores, with 200,000 delegations and 2,500 updates a second: the executing thread took 26 µs an update, with its
  work for the mempool and the freeing of versions, and the assembling one 20. At 20,000 a second that would be 52% and 40% of a core. That rate was not run.
  Four sites on 8 cores, with a million delegations and 5,000 a second, one run each: 77 CPU-seconds became 70, and the median wait 164 ms became 122.
- **Behaviour.** A throwaway program gave the old and the new code the same 62,000 random updates, some damaged, with rebases at random. All
  verdicts (19 kinds), messages, fences and roots were the same.
- **Memory.** `experiments/query-speed` at 4 million, with a replica's 8 threads for images: 1,608 MB became 1,613 after reading, and 1,658 became 1,671 under
  churn. With 24 threads it grew by 40 to 55 MB, probably because each keeps pages for the sizes of its batches. The four real sites peaked at 1,039 MB in place of 1,032.
- **Queries.** A lookup runs the same code. The same program measured 1,162 and 1,385 ns before, and 1,232 and 1,328 after.
- **The first signing** is not limited here. These stages are 5% of its CPU, which is 65 µs a leaf at each of seven sites. About half of all is dalek's
  arithmetic on secrets, and a tenth is BLAKE3 one call at a time. Seven replicas on 32 cores would need about a minute for 4 million, which was not run.
  It kept 7.2 of 8 cores busy, so larger batches have little to gain.

## What was guessed wrong, and what is left

- Hashing looked like half of assembly. Doing it in lanes saved less than that, because the rest waits for memory.
- **Small blocks gained little.** An update changes four or five random places: 1.5 leaves, its outcome, its page of history, and the oldest page. Each costs a copy of about
  five branches of 1.4 kB unless the block shares them. A block of 3 is thus mostly its updates' own paths, and 120 of them a second take 4% of a core.
  Smaller branches or a history without an index by name would help, at the price of slower queries or of the history's bound for each name.
- The profile is now flat. Allocation is the largest part of the executing thread, at 15%.

## Blocks of thousands

On separate machines at 10,000 updates a second between continents, the executing thread used 0.55 of a core. A tenth of that was the binary search in the overlay's index,
which then has some 40,000 rows, and nearly always finds nothing. Another part was the end of a block, which reads each changed leaf again after it has left the cache.

| Execution, µs for an update in a block of 2,000 | Without | With |
|---|--:|--:|
| A Bloom filter before the index (1 million delegations) | 24.7, 23.5 | 21.1, 21.8 |
| And prefetching at the end of the block (1 million) | 21.1, 21.8 | 25.3, 20.5 |
| The same (3 million) | 23.1, 23.6, 26.6 | 24.0, 20.9, 22.2 |

The variants ran side by side, at a load average of over 100. The gain of the prefetching is within the noise. It stays because the profile puts those reads at 7% of the thread.
