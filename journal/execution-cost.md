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
| 4. Reads are prefetched in groups, and a registrar is read once for a block | 17 | 17 | 5.5 | 40 |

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
| **Sixteen lanes of our own** | 120 lines in `crates/simd`, with [its safeguards](simd.md). Assembly takes 16 µs, and 24 with `SEPTET_SIMD=off` |
