# A crowd that is refused must not starve those who are not

## The problem

2,000 registrars that make 10,000 mostly refused attempts a second need about 24 of a machine's 32 cores, when it runs all
seven sites and the crowd too. With those cores the others hardly noticed. With a few less, their p99 went to **7 s** and
half their updates fell behind. We saw that by accident, when a compiler ran beside a benchmark, and earlier runs on a
busy host had shown the start of it ([update-tail.md](update-tail.md)). A crowd can always be made larger than the machine,
so what matters is who waits then.

An equal share is no help. Each of the crowd sends 5 updates a second, and each of the others 15.

## The options

One 32-core virtual machine (Xeon), with a little other work. `taskset` takes cores away. The figures are the others' p99,
in ms, and every run is listed.

    taskset -c 0-19 septet-lab bench --size 20000 --seconds 10 --storm 10000

| | 32 cores | 22 cores | 20 cores |
|---|--:|--:|--:|
| As it was | 110; 7,092 beside the compiler | 519 | not run |
| A back row in the pool | 53 | 3,697 | 8,182 |
| That, and the crowd's connections are read more slowly | 97 | | 761, 854 |
| The same after a review, as chosen | 60 | | 625, 596 |

**A back row** (`replica/src/intake/fair.rs`). A registrar whose last two updates were refused gets the room that the others
leave in a block, and is sent away at 2,048 waiting, not 8,192. We expected this to be the cure, and **it was none**. The
threads for clients were all busy, so the queue was in front of the pool: there 2,020 connections take turns, one update
each, and a round took longer than the others' gap between updates. It has since been removed, because it held up a
racing registrar's valid updates too ([fairness.md](fairness.md)).

**An error before the signature is checked.** Not built. Each client sends again, about fourteen times in its ten seconds
and to seven sites, which by our estimate costs more than the update.

**Not reading** (`server/src/rush.rs`). An update that stays in its socket costs nothing. When more than 256 connections have
each had two refusals in a row, each of them rests after an update for 64 times as long as it had to wait for its turn,
beyond a millisecond. So nothing happens while the threads keep up, and no rate has to be configured.

## What it leaves

- Short of cores, the others keep the 2 s and all their throughput, but not twice their usual p99: the whole replica is slow,
  and 4 to 5% of the answers, those about changing names, were marked.
- The crowd's own updates then took up to 6 s, and a few hundred got no outcome in time. [docs/updates.md](../docs/updates.md#when-it-is-busy) says so.
- A crowd that dials again for every attempt, or whose updates succeed, is not slowed.

## What the review found

Strangers could make up the number with junk, and a replayed update reset a connection: only new verdicts count now. A
rest is cut short by a success. And once the back row had waited a second it all came forward at once, which undid the
rows: now 16 do in each block.

## A regression, and its cure

Checking signatures [by the batch](update-batches.md) let a connection take several updates in one turn, so it no longer measured its wait, and never rested. A race's
losers, who are now told SERVFAIL, did not count as refused either. Beside 10,000 attempts a second on 16 cores, 88% of the ordinary updates were then not saved at all.
A connection in a rush now always waits for its turn, and a lost race counts as a refusal. On 8 cores of a busy machine, beside 6,500 attempts a second, the p99 of
ordinary updates fell from 6.5 s to 0.5 s, and beside 9,000 it was 0.4 s. Each is one run of 8 s. No test would have caught this: only the benchmark did.

## A rest that nobody gained from

Racers also rested while the threads had nothing to do. The rests are gone, and the rush has a fair queue of its own, with every third turn: see [bug 56](bug-56-race-losers-had-no-verdict.md).
The figures above are from before that.
