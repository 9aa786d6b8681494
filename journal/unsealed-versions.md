# Taking the seal off an update's path

## The problem

An update took eight one-way delays, D, and two of them signed the seal. The seal covers the records' signatures, so it cannot be signed with them.

## The options

| | |
|---|---|
| Derive the seal's nonce from the block | Saves one delay, and one flipped bit gives the key away. [Built and rejected](overlapping-rounds.md) |
| Leave signatures out of the root | A recovery would verify 6 million of them, about 300 core-seconds, every ten minutes |
| Seal this version's content and an earlier version's full root | Two tries or two hashes for each node, proofs in two parts, and execution would wait for signing. Not built |
| **Publish on the records' signatures, and let the seal follow** | Chosen. No format changes, and all that needs a seal waits for it as before |

Releasing a version also took two delays, beside the seal. Fences at notarization would have hidden that, but they must name blocks that may yet be
dropped, and queries would wait for a delay longer. [Releasing in one delay](short-leases.md#releasing-in-one-delay) does the same on final blocks alone.

## Why it is safe

- **An acknowledged update is in every unmarked answer.** The version is released by the same rule as before. Proofs, the SOA and the seal come from
  the sealed version, for which the newer one is still fenced, so they wait.
- **It survives any crash.** Five sites flushed its block before they voted to finalize it, and each keeps the block until it has stored a version
  that covers it. Execution and signing are deterministic.
- **The block is genuine.** Its batch also signs its height and digest, since a refusal changes no record.
- **Its seal can still be made.** A version that ends an epoch, and those after it until it is stored, take the old path. So no share is erased early.

The simulator checks the second point at every honest acknowledgment (`sim/check/durable.rs`). Its aimed scenario `unsealed` holds the
seals back, and strikes while no site has stored an acknowledged update.

## Measured

`septet-lab sim --seed 1 --measure --updates 40`, with no fault, in ms.

| | p99 before | Without the seal | And a release in one delay | Longest wait of a query, before and after |
|---|--:|--:|--:|---|
| D = 25 | 230 | 206 | 180 | 79, 79 |
| D = 100 | 827 | 730 | 626 | 304, 303 |
| `deploy/world.csv`, from Washington | 910 | 907 | 784 | 322, 254 |

The longest waits are for the SOA. An ordinary query for a name that is changing now waits one delay, where it waited three. A guard can prove a change
at the same moment as before, which is now two delays *after* the acknowledgment; its queries for that name wait until then. `septet export` waits too.

At first only the site that handed the zone out waited, and the client compared its version with the heights that sites had *stored*. One
liar then made ten exports of ten lack an update that had just been saved. The client now asks each site for a fence that a lease covers,
and takes no version below the third lowest. If it has to, it warns.

The price: each version has one more signature, and the server holds a second snapshot. If a quorum is lost between an acknowledgment and its seal,
*marked* answers lack that update until the quorum is back.
