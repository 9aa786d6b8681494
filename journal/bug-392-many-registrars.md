# Bug 392: an overload from thousands of registrars

It follows [the third attempt](bug-392-saturation.md), and [the cheaper path of an update](flat-batches.md).

## The problem

Offered five times its best rate, a cluster should still save 90% of that. With 400 registrars it came near: 4,950 a second of 30,000, against 5,020 of 7,500, in one run each.
With 3,000 registrars it saved about half, **although it went on executing at nearly its best rate.** A third or more of what it executed came too late for its sender.

We watched one site each second: what it executed, what waited, and the packets on loopback. An update then waited for 2 to 3 s at the sites, and four things followed from that.

- **An update was sent with 3 s left.** It waited in the client for its first 7 s, in order of arrival. So in a lasting overload every update that was sent had the least time.
- **Every link pinged.** A client pings a site after 0.5 s of silence. With 12,000 links that is up to 24,000 pings a second, and each needs a read and a write, as an update does.
- **Each registrar kept four updates open,** where the sites had room for one. It sent the other three again every 25 to 50 ms.
- **A share was rounded up.** Where an equal share was a little over the cost of one update, a registrar got two in.

## What was built

1. A permit goes to the oldest update that has twice as long left as the last one took, up to two thirds of its time (`client/src/congestion.rs`).
2. After an update that took longer than the gap before a ping, the next ping waits for twice that time, up to 3 s (`client/src/link.rs`).
3. A registrar's window shrinks to one update, and the pause after that is turned away grows to a second.
4. In a crowded queue a registrar gets a second update in only if that fits its share (`mempool/fairness.rs`).

## Measured

    septet-lab bench --sites 4 --size 100000 --qps 200 --refresh off --registrars 3000 --workers 1 --registrar-processes 1 --seconds 20 --updates N

The sites had three virtual cores of a Zen 5, and the load had one. One build had a switch for each change, and the runs took turns. **The machine's load average was 115 to 155,** and the sites'
speed varied by almost a factor of two between runs. So the share of executed updates whose senders got an outcome says more than the rates do. These are all the runs of that build.

| Offered a second | Changes | Executed a second | Saved in all | Of those executed | Packets for each | Queries' p99, ms | Refused queries |
|--:|---|--:|--:|--:|--:|--:|--:|
| 30,000 | None | 4,810 | 99,231 | 65% | 12.8 | 352 | 73 |
| 30,000 | All | 4,990 | 113,220 | 75% | 9.6 | 274 | 135 |
| 30,000 | None | 4,740 | 91,925 | 63% | 16.0 | 287 | 0 |
| 30,000 | All | 6,770 | 138,923 | 67% | 6.5 | 398 | 1,416 |
| 16,000 | None | 6,110 | 170,247 | 94% | 11.9 | 241 | 0 |
| 16,000 | All | 6,790 | 193,200 | 95% | 10.8 | 276 | 109 |
| 16,000 | All but 2 | 5,480 | 163,557 | 93% | 19.0 | 218 | 0 |
| 16,000 | None | 3,610 | 61,324 | 53% | 11.0 | 364 | 133 |
| 16,000 | All | 3,720 | 86,718 | 75% | 13.2 | 371 | 82 |

More was saved in each of the four pairs, and a larger share of the work was of use. Changes 1, 3 and 4 have no figures of their own.
**An earlier run with 2, 3 and 4 but without 1 was the worst of all,** at 46%. With one update open and 3 s for it, a registrar gave that update up, and its next was turned away because the first still waited.

**The aims of 90%, of queries' p99 and of 3 s are missed at four to six times the best rate.**

- The load's one core was full in the bad runs, so it read outcomes late. How much of the loss is that is not known.
- Queries' p99 was 220 to 400 ms, also just above the best rate. Four sites on three full cores lose their leases. More queries were refused with the changes in three of the four pairs, and we do not know why.
- The queue was gone about 2 s after the last sender had given up. But senders go on for 10 s after the load.
- The queue still swings, from 6,000 to 27,000 updates in one run. We take it that an overload ends when all windows have shrunk, and the limit for a flood then lets 20,000 in again.

## What it costs

A site whose machine has lost power is dialled again after up to 4 s, and not 1.5 s, if its last update took over half a second. That matters only if fewer than f + 1 others answer.

## Shedding, races and one large registrar

An update that is over its share was already turned away before its signature is checked. With 400 registrars at 30,000 a second, all of the mempool and the connections took a quarter of a replica's CPU. So shedding was not the cost, and was not changed.

The following are single runs on the same cores, beside 300 updates a second from 20 other registrars. Alone, their p99 was 29, 67 and 88 ms in three runs. `--bulk-per-s` was added for this.

| Rival | Result | The others' p99, ms |
|---|---|--:|
| 2,000 registrars race with 3,000 attempts a second | All got their outcomes, the slowest in 585 ms | 358 |
| The same with 8,000 | All got their outcomes, the last 0.1 s after the load. An attempt cost a replica 70 µs, half of it on the connections' threads | 592 |
| The same under a profiler | The last came 2.2 s after the load | 735 |
| One registrar moves 1,000 names a second | All saved | 88 |
| The same with 5,000, from rest, for 100 s | All saved. A replica's own memory went up and down between 480 and 680 MB | 348 |
| The same as fast as it may | 11,100 a second | 270 |

So racers get their refusals in time. **That they delay nobody else, and that the others' p99 stays within a quarter, did not hold on these cores,** except perhaps beside 1,000 a second.
Only a machine with cores to spare can say more.
