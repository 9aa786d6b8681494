# The ordering engine

## The problem

Seven replicas must agree on one order while two are hostile, the roster must change every 85 s, and
every delay and flush on the way counts against the p99 of an update.

## Simplex

The design chose commonware's Simplex, and its spike measured it. These are the spike's figures, for
seven processes on loopback, from a transaction's due time to its finalized and flushed block:

| Spike, Simplex with marshal | p50 ms | p99 ms | CPU, one replica | Disk writes |
|---|---|---|---|---|
| 300 a second | 29 | 57 | 25% | 6.7 MB/s |
| 10,000 a second | 36 | 169 | 36% | 12.2 MB/s |
| 300 a second, 25 ms between sites | 159 | 204 | 12% | 2.6 MB/s |
| 10,000, 25 ms, two killed | 168 | 547 | 17% | 8.1 MB/s |
| 10,000, 25 ms, two leaders that withhold | 640 | 1,502 | 12% | 6.7 MB/s |
| 10,000, 25 ms, a flush takes 5 ms | 250 | 320 | 16% | 7.6 MB/s |

We kept Simplex, its peer links and its runtime, and measured no other engine.

## Without marshal

Simplex orders digests. The design has `marshal` move, store and deliver the blocks behind them. We do
that ourselves, in `replica/src/order/blocks.rs`. This was decided by reading marshal, and the two were
never measured side by side in Septet.

- **A flush less.** Marshal flushes a finalized block to an archive before it delivers it. The block is
  already on f + 1 honest disks by then, since nobody votes to finalize what is not on its own. The spike's
  last row shows what flushes cost.
- **One way to catch up.** The design's Rule is that a replica far behind trusts a recent seal, not old
  certificates. So sealed versions must be fetched in any case. Marshal would be a second way, with a
  durable cursor of its own to reconcile with the store after every crash, old disk and transfer.
- **Epochs end when they must.** Marshal needs an epoch's last height in advance. With fixed epochs a new
  roster waits for the end of one, and short ones cost a gap each (120 ms at 25 ms, in the spike). Here the
  ledger ends an epoch at the block that changes the roster. What the old engine finalizes after that
  block is void, and its updates are proposed again. With no change there is no gap at all.

The price is about 300 lines that are ours to get right.

The whole path, with signing, sealing and storing, had a p50 of 27 ms at 300 updates a second on its first
run, on a busy machine. That is the spike's figure for ordering alone, but at a pace of 15 ms and not 20.

## A slow network

Simplex's timeouts are fixed, and a view whose votes come later is never finalized. The design wants slow,
not stuck. Restarting the engine with longer timeouts would mean reopening a vote journal that aborted
tasks may still hold. So the engine has a clock of its own, which runs at half speed each time that every
leader has failed in a row (`order/patience.rs`).

## What we got wrong

- The first test of a slow network never reached Simplex. With a round trip above the links' 200 ms pause
  between attempts, both ends dialed at once and refused each other, for ever. Now the lower key dials.
- A full disk under the vote journal is a panic inside Simplex, which we reported as a bug in Septet. The
  engine's files are now wrapped, so that it stops the replica with a plain error (`order/alarm.rs`).
