# Fairness and overload

## The problem

Versions are signed in order, so whatever one registrar puts into a block delays everyone behind it. And what
cannot be saved must be sent away for less than it would cost to save.

The first rules counted updates, and gave blocks a "room" and registrars a "row". One registrar within every limit still
held the others up for 3 to 7 s, and one hostile leader with a registrar's key for 5 ([starvation.md](starvation.md)).

## The rules

1. **One cost** (`ledger/src/update/cost.rs`), in microseconds of a core, follows from an update's bytes: its signature, its
   bytes, records and labels, and the names that it may change. [The manual](../docs/updates.md#your-share) has the table.
2. **Voters enforce it** (`ledger/src/block.rs`): 160 ms for each signer in a block, and [500 ms for all of a leader's unsealed blocks](bug-57-costly-blocks.md). Execution never stops
   early, so a leader may leave out whatever an ancestor holds.
3. **Fair queueing** (`replica/src/mempool/fairness.rs`). A registrar's updates become due at 1.5 ms of cost in a
   millisecond, or 4.5 if it is alone, and [large ones count more](update-path-measured.md#what-was-changed). It earns that while it waits, so a hostile turn takes nothing from it. It may have 3.5 s waiting.
4. **A congestion window** (`mempool/window.rs`) bounds what each registrar has proposed and not yet sealed. While the signers
   are behind, it shrinks to half of what the busiest has. An update whose prerequisites already fail is then turned away.
   It [also follows what the machine has just done](limits-under-load.md).
5. **What only the state can tell** (`ledger/src/quota.rs`) is for each registrar, and applies at execution: growth,
   remembered outcomes, and a token bucket for the bytes of large delegations.

## What one registrar's fullest block takes

`one_registrars_fullest_block_takes_few_signatures_and_bytes` prints this. The time is the best of five runs on one core of a
busy machine, for execution with every SIG(0) checked and for building the version. A signature takes about 67 µs more.

| Updates | How many fit | Time | Signatures | Bytes to store |
|---|--:|--:|--:|--:|
| One new delegation with a DS | 379 | 47 ms | 1,106 | 259 kB |
| Refused | 465 | 39 ms | 2 | 17 kB |
| Padded to 16 kB | 5 | 3 ms | 0 | under 1 kB |
| 64 new delegations with a DS | 10 | 22 ms | 1,860 | 459 kB |
| One new delegation, 101 labels deep | 7 | 14 ms | 1,353 | 393 kB |
| 150 prerequisites that deep | 15 | 29 ms | 0 | under 1 kB |
| A TTL in a delegation of 15 kB; most must wait | 405 | 26 ms | 1 | 278 kB |

So the costliest is about 150 ms, against the 160 that it is charged. Before, a block could change 4,096 names, or write 70 MB
with 16 updates.

## Options, and what went wrong

- **Forgeries.** Skipping them lets a leader have 4,096 signatures checked, about 0.2 s. Voters could check all before they
  vote, but that puts each update that they lack on the path of the vote. So they check a sample: at most 16, and they
  refuse if nine are forged. Only genuine work counts as in flight, so junk takes no room from the next block.
- **A rate alone fails on a slow machine.** We first kept the light blocks of 64 updates for when the signers are behind.
  With about 0.4 of a core for each replica, one backlog took the whole of each, and the others' p99 was 2.1 to 4.6 s. With the
  window it was 0.4 to 0.9 s, but the replicas also got 0.6 to 1.1 cores in those runs. In a unit test with signers at a
  fixed 0.4, the backlog uses 95% of their time and nobody waits over 340 ms once the window has shrunk. The first burst
  still costs about a second there.
- **An empty bucket first refused for good.** Honest writers with delegations of 7 kB then lost updates after an outage, and
  two fault tests failed. Now their updates get no outcome and are proposed again. Only an update that is too large by itself is refused.
- **Bytes were priced by CPU time only.** The simulator's search then stalled the cluster with 100 padded updates a second
  on links of 2.6 MB/s: every site passed each on, and again every 500 ms. Now a byte costs at least 2 µs, gossip has a budget
  of 1.5 MB/s, and only a registrar's first updates go again. We did not hold back the gossip of updates that a client sent to every
  site. An attacker need not say that it did, and the charge of censorship rests on prompt gossip.
- **The quota counts growth since the import**, and not holdings. So it needs no pass over the zone, and one default suits a
  registrar with a million delegations and one with ten.
- **Default quotas share a pool.** 400 of them came to 245 GB. A default small enough to add up, 10 MiB, would stop any large registrar within weeks, and a
  bare limit on the sum would let a few stop all. So they share four quotas, and 1/128 of each is reserved: 4.5 GB in all.
- **Another registrar's large neighbour is still rewritten for free.** Charging the sender lets 30,000 ground delegations hold a victim to 64 new names a
  second, and charging the owner stops no accomplice. The cure is a step that carries only the changed link, which is not built.
- **A suspension is no longer a final refusal**, since remembering it was a cost that the suspended registrar chose.
- **Forgetting outcomes could be blocked.** An update that is sent after it has expired is kept for its lifetime, at the
  front of the order of expiry. With 8,192 of those nothing was forgotten for a day. The search now goes on where it stopped.
- **The back row is gone** ([rush.md](rush.md)). It held up a racing registrar's valid updates too. Turning hopeless attempts
  away does not help against `--storm`, whose names are free when the attempts come.

## Measured with these rules

    septet-lab sim --seed 1 --measure --log off --delay-ms 25 --updates 3000 --seconds 5 --hostile 6=stuff --hostile 7=stuff

Computing takes no time there, so this shows the room in blocks and not the signers' work. All 15,000 updates were saved in
each run. The earlier runs are from before the window and the price of a byte, when an acknowledgment still waited for the seal.

| Attack by two sites | Median, ms | Slowest, ms | Earlier |
|---|--:|--:|--:|
| None | not run | not run | 199, 234 |
| `stuff` | 160 | 309 | 211, 357 |
| `starve`, which no longer gets a leader benched | 149 | 188 | 200, 238 |
| `forge-updates` | not run | not run | 211, 638 |

With `sim --seed 1 --delay-ms 100 --plan 'gang=6,7; pad 100'` the median went from 7.5 s to 537 ms, and the marked answers from 661 to none.

[update-path-measured.md](update-path-measured.md) has the others' p99 beside one registrar on a quiet machine. What follows is older. At a load average of 130 to
150, with `bench --size 5000 --seconds 8 --qps 100 --hostile-registrar KIND` and one run each, it was 176 ms with none, 409 beside
`padded`, 610 beside `wide`, 818 beside `long-lived` and 943 beside `fat-singly`. That misses the target of twice the usual.
Those runs were before the price of a byte rose, and before an empty bucket made updates wait.

With the rules as they are now the replicas got only 0.3 to 0.45 of a core each, which the usual load alone used up. The p99 was
then 523 ms with no attack, **3,132 beside `padded`**, 1,691 beside `fat-singly`, 1,770 beside `wide`, and **2,434 under two
sites' `stuff`** at 25 ms. Nothing was lost, and memory peaked at 276 MB a replica. So the window does not keep the 2 s on a machine with
no time to spare. It limits neither what a hostile leader proposes, nor the work of taking updates in and turning them away.

## The first rules

All that follows is about the rules that counted updates: 4 names a millisecond for each registrar, blocks of 64 while the
signers were behind, and an equal share of 8,192 waiting. [update-tail.md](update-tail.md) has more.

## What the first measurement showed

On a quiet 32-core virtual machine that ran all seven sites and the load, with 100,000 delegations, 12 s a run
and one run each. The usual p99 was 34 ms.

| Load | Seen | Changed since |
|---|---|---|
| 20,000 updates a second | 2,560 a second saved, half of what it sustains. Of those given up, 30% had no reply at all | The client offers a busy replica at most 200 updates a second again. A replica takes from its peers what it would not take from a client |
| One registrar moves 100,000 names, one or 50 an update | The others' p99: 168 and 127 ms | Its share went from 6 names a millisecond to 4. Only the oldest 1,024 updates are gossiped again |
| 10,000 attempts a second by 2,000 registrars | The others' p99: 279 ms, but 74 ms if 200 made the same attempts | A replica kept 512 connections, so registrars took turns to be shut out. It now keeps one more for each founding registrar, up to 3,000 |

The two causes of the collapse were found by reading, and changed together. The client sent each update that was
turned away about fifteen times in its ten seconds, to every replica. And full pools took in different updates
and refused each other's gossip, so that each was drained only in its own replica's turns.

## Measured

At commit `f29949c`, on a 32-core virtual machine (AMD EPYC) that ran all seven sites and the load, with no delay between sites.
Every run is listed, in the order of the seeds 1, 2 and 3. The third of the first two rows is from a Xeon of as many cores.
"Steal" is how long the cores waited for their host, in all.

    experiments/update-speed/run fairness results.jsonl --runs 3 --more "--size 20000" --only usual 2,000
    experiments/update-speed/run fairness results.jsonl --runs 3 --more "--size 20000 --seconds 38" --only "one an update"

| Beside the others' 300 updates a second | Their p50, ms | p99 beside the rivals, ms | To usual | Max, ms | Cores a replica | Marked answers | Steal, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| nothing | 26, 27, 25 | 40, 41, 39 | 1 | 47, 54, 69 | 0.6 | 0 | 1, 0, under 2 |
| One moves 100,000 names, one an update | 36, 36, 35 | 63, 60, 61 | 1.5 to 1.6 | 94, 70, 142 | 1.3 to 1.4 | 0 | 1, 4, under 2 |
| 2,000 make 10,000 attempts a second | 274, 224, 280 | 478, 445, 457 | 12, 11, 11 | 520, 554, 501 | 2.9 to 3.0 | 67, 775, 60 | 14, 9, 14 |

All of the others' updates were saved, and no answer was wrong or stale. The mover's 100,000 names were saved in 26 s
every time. Its row's medians and cores are of all 38 s.

**Beside a mover the target, a p99 within twice the usual, is met. Beside the crowd it is missed in all three runs,** though
the 2 s held. The replicas and the crowd need some 26 of the 32 cores, and the outcome is one of two. Either the
cluster keeps up, and the p99 is about twice the usual. Or it falls behind, as here: the crowd's last reply came 3 to 6 s after
the load's end, up to 2.6% of its attempts got no outcome, and the others waited eleven times as long ([rush.md](rush.md)).
The same at 25 ms (`fairness-25ms`) was not run.

Earlier runs, on EPYCs. They differ in both commit and machine, so they do not rank the commits.

- At `542f5d9` the p99 beside the crowd was 463, 62 and 82 ms. The second is the only one of these runs of 30 s that met the target.
  The first had 8,798 marked answers.
- At `97828c6`, on a busy host, it was 584, 760 and 1,107 ms, and **two runs broke the 2 s**, with 3,535 and 2,115 ms. Each had 9,197 to 13,896
  marked answers, 13 to 42% of the crowd's attempts got no outcome, and two runs ended with honest sites put out of leading.
  Beside a mover it was 59, 60 and 59 ms, and with 50 names an update, which was not run again, 50, 46 and 51.
- At `3cb9fa5`, in one run each, the usual p99 was 43 ms. It was 138 and 105 ms beside the movers, and 174 ms beside 12 s of the crowd.

### Overload

    experiments/update-speed/run load results.jsonl --more "--size 100000 --seconds 15" --only 20,000

One run of `f29949c`, on a quiet 32-core Xeon. Of 20,000 updates a second, 4,967 a second were saved in the second half of
the run, and 4,093 until the last was. All 197,774 that were given up had been told "too many updates are waiting". Memory
peaked at 708 MiB a replica, and no answer was wrong or stale.

So it sheds load with a clear error, and goes on saving about the 5,000 that it sustains. Queries suffer: their p99 was
321 ms, and 9 answers of 105,000 were marked. The load itself took about 6 of the 32 cores.

Earlier, on an EPYC with 53 s of steal, `97828c6` saved only 3,736 a second and marked 10,404 answers. `3cb9fa5` saved 3,700.
