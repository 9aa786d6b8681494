# A first profile of the guard

The aim was 50,000 answers per CPU-second in `fresh` mode. It was not reached.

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
