# A replica's memory

**Problem.** At 4 million delegations a replica peaked at 2.38 GB in the [Larkspur run](larkspur.md). The target is
2.1 GB, and the state is 1.27 GB.

## Where it was

A throwaway wrapper around the allocator counted live bytes by size, and mimalloc printed its map of pages. Four
sites, 300 updates a second, on a busy 32-core machine. Megabytes.

| | At the end of the first signing | A later incarnation, after two minutes |
|---|--:|--:|
| The tries: the state, 128 of leaves' hashes, and branches | 1,535 | 1,545 |
| Steps kept for peers | 106 | 40 |
| All else that is live | 38 | 25 |
| Rounding up to the allocator's sizes | 161 | 161 |
| The program | 22 | 22 |
| Resident, but not in use | 427 | 275 |
| **All** | **2,289** | **2,068** |

- **Each thread costs about 5 MB.** It owns a page for every size that it has ever asked for, of 512 kB for sizes
  over 10 kB, and huge pages make all of that resident. There were 82 threads, 32 of them for reading images, and
  some 25 that had signed a batch and then lived on in the runtime's pool.
- A page that another thread has filled is reused only when an eighth of it is free. Under churn that adds 75 MB.
- The 64 MiB of steps lay in vectors that had grown by doubling.
- Replay applied 200,000 changes at once, and so held much of the trie twice. In the Larkspur run, each candidate
  started larger than the one before.

## The options

The allocator's settings gave little. `experiments/query-speed`, megabytes after reading and after churn:

| As it was | No delay in purging | No huge pages | 4 threads | 1 thread | No full page retained | All retained |
|--:|--:|--:|--:|--:|--:|--:|
| 1,799, 1,877 | 1,760, 1,855 | 1,762, 1,841 | 1,776, 1,837 | 1,757, 1,824 | 1,805, 1,883 | 1,807, 2,619 |

So they stay as they are. These were done, one after another. The peak of the first signing, at each of four sites:

| | MB |
|---|--:|
| Before | 2,255 to 2,289 |
| 32 MiB of steps, without spare room; 8 threads for images; smaller reads and replays; a batch applied on one thread | 2,180 to 2,206 |
| A bucket of up to 3 KiB keeps no leaf hashes, and a large batch's thread ends with it | 1,895 to 1,924 |

We had expected most from applying the first signing on one thread. That whole row gave little more than its
steps did.

## The price

Without its hashes, a bucket hashes a leaf's neighbours for each proof and change. At 4 million that saves 140 to
150 MB, and **a proof for a guard takes 4.6 to 5.0 µs in place of 2.5 to 2.6**. An ordinary answer reads no hash: the
better of two runs took 876 ns against 867. To compare, set `MAX_REHASHED_BYTES` to 0 and run
`experiments/query-speed/run 4000000`. Larger buckets, as at 1 or 20 million, mostly keep their hashes.

With half as many steps kept, a replica that has been away needs a transfer sooner: after about two minutes at 300
updates a second.

## The result

In `larkspur --seconds 280`, with 19 replacements, an honest replica peaked at **1.92 GB**. That run is too short to
fill the history of names in the books. A run with 309,000 updates, nearly as many as the full one, peaked at
**2.04 GB** (four sites on 8 cores, 600 updates and 20,000 queries a second, three replacements). Founding incarnations
reached 1.90 to 1.97 GB, a cold successor 1.96, and the warm ones, which replay a journal, 2.03 and 2.04. So the margin
is small, and the full run must confirm it.

At 1 million, `bench --seconds 20` peaks at 746 MiB, where it took 962 to 980.

The run of 309,000 updates was stopped during its final audit, so it has no latencies. Its last warm recovery, which
had nearly all of them in its journal, took 19 s. How much of that is owed to the smaller replays and the candidate's
lower priority was not measured.
