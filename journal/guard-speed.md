# What an answer costs a guard

The aim was 50,000 answers per CPU-second in `fresh` mode. It was not reached.

## A first profile

The load was 80% referrals and 20% denials with DO, on 100,000 delegations, with no updates and one core for the guard. The machine was very busy, so only runs side by side compare.
BLAKE3 took 23% of the time, the kernel 23% and allocation 7%. Nothing else took more than 3%.

A referral's proof takes about 78 BLAKE3 blocks, and most are the same in every proof of a version. These changes were measured only together:

- A verified seal remembers the roster, the two roots and the apex that have passed, and compares their bytes.
- Each thread remembers inner hashes of the top 12 levels, with their whole input. So it accepts just the proofs that it did before. Stopping at a known node
  would be faster, and would accept a proof with false siblings above it.
- A digest edits a leaf's bytes, where it decoded and encoded the leaf. A question is one allocation, where it was nine.
- Datagrams are read and sent in batches. A reply that finds the socket's buffer full is now dropped, as at a site.

| Offered a second | Before | After |
|---|--:|--:|
| 20,000 | 19,950 and 19,700 | 23,000 and 22,600 |
| 35,000 | 20,200 and 20,900 | 26,500 and 26,900 |

BLAKE3 now takes 8% and the kernel 29%. The rest is spread thinly over a task, a channel, a timer and three questions for each query. Doubling the figure would take
one loop that handles a batch of queries without tasks, and one digest for a whole batch from each confirming site. Neither was tried.

## Sharing system calls

The second round ran on an EPYC with a load of 70 to 130 on 32 cores, and with a build of many codegen units. The same guard gave only 13,000 there at 20,000 a second, so
its figures do not compare with those above. Three guards of two workers each ran beside one cluster of 50,000 delegations, and `septet-lab ask` loaded them in turn for 3 s.

Below saturation each worker woke for almost every query and for each of its three replies, and wrote three TLS records for it.

1. **One lead, which lingers for 0.5 ms**, as in [a replica's crew](query-crew.md). With it came a small queue for each query in place of a channel, and a slab for the open questions.
2. **Less work for each proof.** A seal also remembers the pauses and the wildcard's leaf. A path is read in one piece, and a digest hashed in one. A query sets up three sites and not seven.
   TLS is read 64 KiB at a time. The table of inner hashes shrank from 12 levels to 8, since its cache misses cost as much as the hashing.
3. **The lead reads on only after a full batch.** It used to fetch the few that had come meanwhile, for three more writes.

Thousands of answers per CPU-second, and the median in ms. Each line is one sitting, and the steps add up.

| Queries and updates a second | Before | Step 1 | Step 2 | Step 3 |
|---|--:|--:|--:|--:|
| 20,000 and 0 | 16.8 (1.6) | 24.1 (1.4) | 24.0 (0.9) | |
| 35,000 and 0 | 20.1 (0.7) | 33.7 (2.2) | 33.5 (2.4) | |
| 20,000 and 0 | 12.7, 13.0 (0.7) | | 22.3, 22.5 (1.2) | 24.9, 26.1 (2.7) |
| 35,000 and 0 | 19.1, 19.2 (1.0) | | 30.7, 29.4 (3.4) | 30.8, 28.7 (3.6) |
| 20,000 and 300 | 20.9 (3.8) | 22.9 (3.8) | 23.3 (3.5) | |
| 20,000 and 300 | 12.7, 13.0 (2.3) | | | 23.9, 21.7 (5.2) |
| 35,000 and 300, which overloaded the sites | 16.1, 17.1 | 18.2, 19.0 | 18.7, 16.7 | |

Step 2 was expected to give a quarter, and gave nothing that these runs can show. The gain is all in the batches, and costs 2 ms, which is little beside a round trip to another city.
In an overload every query is hedged, and takes 4.2 to 4.6 questions where it needs 3.

**The roofline.** At 35,000 a second an answer took 34 µs after step 2. The UDP calls took 7 of them, TCP and TLS 6, and hashing 4. So with all else free the guard would give about 60,000 on that machine.
The other half has no entry over 6%.

**Not built.** A cache of verified leaves, confirmed by digests alone, would spare the proof for a name that is asked again. The benchmark's uneven names would gain much. A guard
stands behind a resolver that keeps each referral for hours, and would gain nothing.

## A third round, which gained nothing worth having

On a quiet EPYC of 32 cores, `peers/builds --ask guard --workers 4` gave these thousands of answers per CPU-second, just before [bug 492](bug-492-guard-with-one-socket.md) was fixed:

| Offered a second | 20,000 | 35,000 | 70,000 | 120,000 |
|---|--:|--:|--:|--:|
| No updates | 31 | 40 | 43 | 42 |
| 300 updates a second | 31 | 35 | 36 | 37 |

On the busy machine, at 25,000 a second with updates, the kernel took 33% of the time, hashing 10%, allocation 6%, and copying and comparing 6%. If only the kernel, hashing and decryption remained, a guard would give a little over twice as much.
In its own dearest function, at 3%, most samples lay just after loads of a query's state. So the rest looks like cache misses, and would shrink only if a query had less state than a task, three replies and a parsed proof.

`experiments/guard-speed/knobs.patch` tried what is cheap. These are the medians of nine runs in turn, at 25,000 a second with no updates, on the busy machine:

| | Answers per CPU-second | Median, ms |
|---|--:|--:|
| As it is | 23,600 | 5.3 |
| A worker that is behind reads three batches before it asks the sites | 24,500 | 7.7 |
| That, and it lingers for 1 ms | 24,600 | 8.1 |
| It hedges after 30 ms, where it did after 5 | 23,800 | 5.1 |

Larger batches were expected to give 9%, and gave 4% for 2.5 ms of delay. Later hedging gave 7% in three runs with updates, but would add 25 ms to a query beside a site that has just failed. None is in use.
