# Two faults at the peak

## The problem

On seven machines on the map, 10,000 updates a second held with no fault. When the chair and its deputy turned hostile or were killed, over half of the updates were not saved within 10 s, and chairs changed every 4 to 8 s.
Each time one or two honest sites had also lost 2 to 4 of their 8 cores to their hosts. Was that all, or does the design cap the rate beside two faults?

## Two faults alone cause no collapse

All runs are on the map at 10,000 a second from 1,000 or 3,000 registrars, and each figure is from one run. The real processes ran on a quiet machine of 32 EPYC cores, by `experiments/machines/peak`.

| The chair and its deputy | | Median; p99; slowest, ms | Not saved | Highest rate of the drain |
|---|---|--:|--:|--:|
| Are killed | Simulated | 497; 1,234; 1,344 | 0 | |
| | Real | 589; 1,227; 1,485 | 0 | 13,000 |
| Play `grind` | Simulated | 452; 1,611; 1,830 | 0 | |
| | Real | 707; 2,255; 2,727 | 0 | 17,000 |
| The same, and a third site is paused | Simulated, for 2 s | 654; 3,990; 4,201 | 0 | 42,000 in one second |
| | Real, for 3 s | 1,567; 9,194; 10,011 | 0 | 13,500 for 7 s |

So neither the limit on unsealed work, nor the small blocks, nor the deadlines cap the rate near 10,000. At 13,500 a second the seven sites and their load need nearly all 32 cores, which is probably what limited the last run.
That run also lost its honest chair as the load ended, and we did not find out why.

## What the slow site did

Frankfurt executed 5,000 to 7,000 updates a second, and nobody waited for it. So it fell behind without limit: by over 50,000 updates in 15 s. Then the faults made it the fifth signer, and **nothing was sealed until it had caught up,** for 10 to 20 s.
Afterwards the cluster ran at about its rate. The design added two things.

1. **It spent its cores on work that nobody needed.** It executed and signed blocks that its peers had long sealed. It asked for their steps only every 4 s, unless it was stuck, and then applied them beside that work. Often the steps were gone by then, and it fetched a whole version.
2. **Honest chairs drew complaints.** With no seal a chair has no room, so after 5 s every registrar counted as starved. Each new chair added 22,000 unsealed updates, and the third failure took a dead or hostile site off the bench.

## The rules

- **A replica executes no block that is late and that f + 1 peers have sealed** (`execute/lag.rs`). It fetches their steps instead. Late is 1 s, or the signers' usual time if that is longer. Only then does it ask its peers for their heights, so a site that keeps up does nothing new.
  One of those peers is honest, so hostile sites cannot idle a site that is needed. If no version comes for 3 s, it executes again.
- **In a crowd, the 5 s of starving begin when the blocks from before the wait are sealed,** if the signers are behind (`mempool/oversight.rs`). A hostile chair gains that one seal's time, and only while at least six registrars have much waiting.

The faults strike in second 8 of 25, in a zone of 600,000 names. The two rules were measured together. The first shortens the standstill, and the second removes the complaints.

| Frankfurt has | The two sites | Seconds with no seal, before | After | Not saved within 10 s, of 250,000, before | After | Chairs that drew complaints, before | After |
|---|---|--:|--:|--:|--:|--:|--:|
| Two cores beside a busy loop | Are killed | 18 | 5 | 170,821 | 106,614 | 3 | 0 |
| | Play `grind` | 20 | 4 | 175,570 | 107,834 | 0 | 0 |
| One core | Play `grind` | 17 | 9 | 175,072 | 175,237 | 1 | 0 |

With two cores Frankfurt executes about 3,000 updates a second, and follows the steps of about 7,000. After the standstill the cluster saves about 4,000 a second, which is all that this site can sign.
The load is over twice that, so most updates must still be late. With one core it cannot follow either, and ends up fetching a whole version.

## What remains

- **Beside two hostile sites and one that is this slow, chairs still change every 2 to 5 s.** The slow site's votes are probably late, and sites that are heard earn no grace. It was busy nearly throughout, so that cost little of the rate.
- **A chair whose own execution is seconds behind drops the sites' uptimes,** since they do not fit its head. By reading, that is why two chairs on the seven machines drew complaints after only 3 to 4 s. Such a site is a poor chair, so we left that.
- **Neither rule has run on separate machines,** and the simulator has no cost of computing, so it does not show the gain.

## Options that lost

| Option | Why |
|---|---|
| The chair slows down for the sixth and seventh site | Two hostile sites would then set the rate |
| A replica rests whenever a source says that it has more steps | One hostile source could idle a site that is needed. A healthy far site hears that too, at 10,000 a second |
| It rests on the seals that it collects for outages | It asks for those only when it has lost its lease, which is too late |
| No complaint at all while the signers are behind | A hostile chair can keep them behind with heavy blocks, and could starve a registrar for good |

## The denials without an SOA

In those outages the sites logged `has_older_soa=false` beside `gone=[2, 6]`. They had their older SOAs, but may show them only while more than two sites are absent, or [two hostile sites could make the serial fall](older-soas.md).
That is the listed case of bug 176 in which five sites are present and cannot sign.
