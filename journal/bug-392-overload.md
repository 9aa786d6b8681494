# Bug 392: let an overload wait where it costs nothing

It follows [the first attempt](bug-392-backlog.md). [The third](bug-392-saturation.md) found why queries waited.

## The problem

After updates were [priced anew](block-size.md), seven sites on ten busy cores saved 4,200 a second when offered 7,000, and 1,700 when offered 15,000. The stages' times and a profile showed why.

- In its first second a flood filled the queue with up to 47,000 updates. They waited 6 s, and senders are told after 4 s to send again.
- Full sites each took different updates, and the bytes between sites for each saved update rose sixfold.
- The thread that keeps the leases also signed all acknowledgments of a block. A replica whose lease has lapsed rehearses its doubts, and that checked each signature alone: 6% of all CPU.

## What was built

1. **The client has a congestion window for each registrar** (`client/src/congestion.rs`). An update that f + 1 sites turn away gives up its permit, and 32 outcomes bring a new one. In its last 3 s an update gets only a permit that no other waits for.
2. **A flood is cut at once,** at four times the most work that was lately proven, and at least 20,000 updates. Going by the peak lets the backlog of a stall in: on the simulated map at 10,000 a second with two sites killed, the slowest update took 1,477 ms with and without the cut.
3. The least that may wait in an overload is 2,400 updates, and was 5,900.
4. With over 256 updates waiting, the mempool's thread acknowledges them.
5. Execution checks a block's unknown signatures together, whoever calls it.
6. A connection's checks are batched from its second update, and no longer from its first verdict.

## Measured

    septet-lab bench --sites 4 --size 20000 --qps 100 --refresh off --registrars 400 --seconds 12 --updates N

Sites and load shared three virtual cores with AVX-512 IFMA, on a busy machine, with files in memory. Each figure is one run, and counts the updates saved a second in its second half.

| Offered a second | Before | With 1, 3, 4 and 5 | With 2 as well |
|--:|--:|--:|--:|
| 3,500 | | 3,320 | |
| 8,000 | 2,133 | 3,221 | |
| 20,000 | 1,023 | 1,278 | 2,319 |

That is 97% and 70% of the best, where 90% is the aim. **At 8,000 no more were saved in all:** 63,556 against 66,565. We suspect the rule for the last 3 s, which leaves sites idle at the end of a run.
The last column had the cut at 12,000. That also cut a burst of forty large updates, so it is now 20,000, which has not been measured. Changes 3 to 6 have no figures of their own.

## Options that were not built

- **Not reading a busy connection.** Old updates would then be executed after their senders had given up.
- **The newest update first, in the client.** A long script's oldest updates would starve.
- **Admitting by a hash of the update,** so that full sites take the same ones. This is the next thing to try for senders that have no window.

## What is left

- Referrals' p99 was 410 to 450 ms in all of these runs, where 10 ms is the aim. We expected change 4 to cure that, and it did not. It is about the limit for a query's wait, so leases seem to lapse when all cores are full. The cause was not found.
- Senders go on until their timeouts, so the queue stays full for that long. A small registrar waits behind all of it, since hundreds of others also have under one round waiting (`known_bug_392_...`). Giving each registrar's first update a round of its own would end that.
- Senders that do not use the client library were not measured.
