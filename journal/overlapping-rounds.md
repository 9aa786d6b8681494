# Where an update's time goes, and which rounds may overlap

## The problem

At 25 ms between sites the baseline saved an update in 227 ms at the median, and 257 at the p99. Nearly all of
that is waiting for the network, so only fewer delays help. `/metrics` times each stage at the replica that a
client asked. These are the means at site 1, at 300 updates a second on 100,000 delegations, in the middle one
of three runs on a quiet 32-core virtual machine:

| Stage | One-way delays | Flushes on the path | Before, ms | Now, ms | Now, on loopback |
|---|---|---|---|---|---|
| Waiting for the next proposal, and its way here | 0 to 2, and 1 | | 55 | 56 | 10.4 |
| Ordering: notarize, finalize | 2 | 2 | 62 | 62 | 6.8 |
| Executing | | | 1.3 | 0.1 | 0.1 |
| Signing the records | 2, now 1 | | 54 | 28 | 1.0 |
| Putting them into the trie | | | 0.7 | 0.7 | 0.4 |
| Signing the seal | 2 | | 52 | 51 | 1.0 |
| Storing | | 1 | 1.7 | 1.5 | 1.2 |
| Waiting for releases | 2, beside signing | | 0.3 | 0.3 | 0.2 |

That was 9 delays at worst, and is now 8. The two flushes of ordering are Simplex's, one before each vote, and
without them a restart could vote twice. The leader's flush of its own vote, and every voter's of the block,
run beside them. The third is the promise itself. A fourth, of finalized blocks, went with marshal
([ordering-engine.md](ordering-engine.md)). An update that is sent to one replica only, as `nsupdate` does,
takes up to 10 ms and one delay more to reach the leader.

## The options

**Round 1 beside the finalizing votes.** Round 1 is safe for any input. So a replica executes a block on a
copy of the ledger as soon as it is notarized, and sends its nonce points. Finalization adopts the copy and
opens round 2. A block that is notarized and then dropped has cost one execution and one round.

Three alternating runs of 14 s each, `87e7750` against `451c965`, on the same machine. The second commit also
cuts large batches into four, which matters only in the last row.

| Saved, ms | Sequential p50 | p99 | Overlapped p50 | p99 |
|---|---|---|---|---|
| 25 ms, 300 a second | 233, 230, 227 | 265, 282, 269 | 205, 202, 202 | 249, 239, 246 |
| Loopback, 300 a second | 29, 25, 24 | 56, 53, 66 | 24, 23, 23 | 55, 49, 77 |
| Loopback, 5,000 a second | 312, 82, 68 | 656, 253, 218 | 82, 60, 63 | 231, 206, 205 |

The first sequential run waited long for its host's processors. On loopback at 300 a second there is no
difference to speak of. `experiments/sequential-rounds/run --delay-ms 25` repeats the comparison on today's code.

**The seal's rounds beside the records'.** The seal covers the signatures, so its message is unknown until they are
made. Its nonce can be derived from the block instead, and its round 1 then runs beside theirs. We built that:
`experiments/early-seal/run --size 20000 --seconds 14 --delay-ms 25`. Three alternating runs on a quiet 8-core virtual machine:

| Saved, ms | Seal afterwards: p50 | p99 | Early seal: p50 | p99 |
|---|---|---|---|---|
| 25 ms, 300 a second | 200, 204, 224 | 233, 234, 284 | 180, 181, 189 | 217, 215, 232 |
| Loopback, 300 a second | 29, 26, 35 | 47, 40, 63 | 26, 27, 34 | 41, 42, 90 |

It saves one delay, 8% of the p99 at 25 ms, and nothing on loopback. **We did not take it.** One honest replica that
computed another root, by a bug or a flipped bit, would answer one nonce under two challenges, and two liars would have
the key. With the nonce made from the message, such a replica only fails to sign.

Both rounds could go if the root left signatures out. Then no chunk and no proof would vouch for them, and a recovery
would have to verify 6 million signatures, and a guard two or three for each answer. That was not built.

**Proposing before the last block is notarized.** Simplex offers this, and it would take one delay off the
wait. But a leader that equivocates then wastes the next, honest leader's turn too. Two of them could burn
four timeouts in a row, which with a lease is over 2 s. Not built.

## The choice

Round 1 overlaps the votes, and the seal follows the records.

## What we got wrong

We meant to name a batch by its height, as before. But a hostile leader can get two blocks notarized at one
height, and the second one's packets would then be lost on the first one's batch. A batch is now named by its
block's whole digest.
