# An attacker that searches

The lab's attackers each did one bad thing, and for a long time all of them missed that two sites could
[starve updates for a minute](starvation.md). That attack needed several small moves together. So the simulator now has an
attacker that composes such moves, and climbs toward the longest wait, a marked answer or a broken promise.

```sh
septet-lab sim --seed 1 --delay-ms 100 --search 600 > best.txt         # on all cores
septet-lab sim --seed 2 --delay-ms 100 --search 600 --from best.txt    # climbs on
septet-lab sim --seed 1 --delay-ms 100 --plan 'gang=6,7; drop kind=block; hide-fence'
```

A plan is one line: two sites, the honest load, and moves. A move is a verb with conditions on the kind of message, its
sender and recipient, the view's leader, the lap, the phase of a handover and the time. `lab/src/hostile/moves` lists the verbs. They drop, delay and
equivocate, abstain, leave a block one vote short, add votes, choose a block's content, keep some or all updates waiting, time tickets, and act as a registrar. The real replica runs underneath, so
a plan says only where the gang departs from the protocol. Only honest sites' acknowledgments count. The worst plans are in
`lab/tests/plans`, and the tests replay them.

## Choices

**Founding once.** A run of 6 simulated seconds took 2.7 s of a core, and 1.8 of those went into making the key and signing
the zone. The rest has no hot spot: about a third is curve arithmetic. There were three ways to save the founding.

| | Runs a core-second | Price |
|---|--:|---|
| Found each time | 0.37 | |
| Start from saved disks | Not built | A restarted cluster is another state, and must link and catch up first |
| `fork` the simulator when the cluster is well | 0.73 | One `unsafe` call in the lab, and one seed for each search |

The fork won. A replay does not fork, and a test shows that it gives the same figures. Plans with handovers, or sites 25 ms
apart, have more to compute, and run at 0.2 to 0.35 a core-second.

**Selection.** With so few runs the search cannot afford a large population. It keeps the three best plans for each goal and
each pair of sites, and mostly changes the best. The goals are the slowest update between handovers, the slowest at one,
the longest wait of a query, refused queries, the median update, and views that honest leaders lose. The last two are steps toward the
others, and `--goal` spends the whole search on some of them. No other method was built, so this one is not known to be the best.

## Does it find what is known?

These searches began with random plans, 100 ms apart.

| Fault | Found at run | Slowest update |
|---|--:|---|
| One registrar's padded updates, in the real code before [registrars shared by cost](fairness.md) | 23 | Not saved in 10 s |
| The same, planted as `shared-queue` | 1, by luck; 3 of 51 runs broke | 6.8 s |
| Updates hidden behind a forgery, planted as `hidden-updates` | 335, after about 450 core-seconds | 2,075 ms, and 1,239 without the bug |

The first row is less than it seems. Slow links, below, stall that code too. The third is the hiding only, with the sites three
turns apart as in the original attack. The minute also needed an honest leader benched so that each hostile leader had only
two honest ones behind it, and today's order of turns is not planted back. Tidied by hand, the same plan takes 2,661 ms. Both
bugs are planted from outside the replica, and have the effect of the old code without being it.

## What it found

These are from about one core-hour. Some searches began with plans that were written by hand.

| Setting | Claim | Worst | How |
|---|--:|--:|---|
| 100 ms apart | 2,000 | 1,938 | Two leaders in a row name a block and never send it, and hide their fences. From random plans it reached 1,912 in 150 runs |
| The same at a handover | 2,300 | 1,932 | The same, with both hostile wardens recovering again and again |
| 25 ms apart | 800 | **846** | The same in an idle cluster, where each hostile leader also gets the time for idling |
| The map | 2,600 | **2,637** | A handover reorders the turns to Sydney, the two hostile sites, Tokyo |
| The map, at a handover | 3,400 | 2,606 | Only 109 runs, so this says little |

The table is from before holders that are often late got grants of no length. Since then a gang that always hides its fences
gains nothing by that, and the first plan takes 1,617 ms. One that hides them for under a second, at the right time, still gets
1,916. On the map it gets **2,650**, with the sites numbered Dallas, Washington, Frankfurt, Sydney, London, Tokyo, Sao Paulo.
At 25 ms, 123 runs reached 733, but the sum of the waits that made 846 has not changed.

- **A registrar within its share stalled the cluster**, and 661 answers were marked, with 100 updates of 16 kB a second. That
  was on links of 2.6 MB/s, which is what the simulator's window of 256 KiB carries at 100 ms. Votes and leases wait behind
  the gossip, and updates that wait are gossiped again. At 13 MB/s (`--window-kib 1300`) 300 a second did no harm.
  Gossip has since been given [a budget](fairness.md).
- **An honest leader lost its view**, 25 ms apart. It was given a block's finalization before the block, so it never noted
  that block's updates, and idled while the voters did not allow for that. This was found by reading, and shown with a
  plan. It needs `shortcut`, and did not lengthen the slowest update.
- In that first core-hour, no plan without a registrar's padding had an answer marked. The longest wait of a query was 905 ms, on the map, where 1,612 are allowed.

## Twenty-two core-hours

Twelve searches ran for 14 minutes on 8 cores each, with seeds 101 to 112, on the replica of 8a642fd. They made 25,061 runs. All but one began
from the plans above. They had `--window-kib` for 13 MB/s, and on the map `--without shortcut`. **None broke a promise of safety.**

| Setting | Also | Slowest between handovers, ms | At a handover | Marked answers |
|---|---|--:|--:|--:|
| 25 ms: claims 800 and 875 | | **873**, with 5 updates a second | 727 | 0 |
| | `--recover-every 4` | 791 | 712 | **7** |
| | 3 and 5 benched | 735 | 729 | 0 |
| 100 ms: 2,000 and 2,300 | | 1,933 | 1,547 | 0 |
| | From random plans | 1,913 | 1,907 | 0 |
| | `--recover-every 4` | 1,914 | 1,914 | **2** |
| | 3 and 4 benched | 1,909 | 1,920 | 0 |
| | `--recover-every 4`, 2 benched | 1,888 | 2,027 | 0 |
| The map: 2,600 and 3,400 | | 2,574 | 2,471 | 0 |
| | `--recover-every 4` | **2,623** | 2,625 | 0 |
| | 1 and 2 benched | **2,651** | 2,658 | **801** |
| | `--recover-every 4`, 6 benched | 2,400 | 2,607 | 0 |

The times are close to those of the first core-hour. The marked answers were new:

- **An honest site cut another honest site off.** Once a replica's log had left an epoch, its old engine went by the schedule with which
  that epoch began. If sites had been benched since, it named another leader than the others did. When their block was notarized, Simplex took
  that honest leader for an equivocator, and closed the link for 10 s. Beside two hostile sites, all five honest ones then marked answers.
  The engine now keeps the epoch's last schedule, and a few accusations close no link. Two of the plans are tests.
- **A successor took the sockets too early**, when it had links to only two honest sites, and marked 7 answers in 60 ms. The gang had hurried
  the handover with `shortcut`. That is [since mended](no-marks.md#a-successor-without-links).
- **Two queries for the SOA waited 1.09 s at a successor**, and were marked. That plan also has `shortcut`. They were [its predecessor's](no-marks.md#a-predecessor-that-slept).

**A fifth of the runs were wasted.** With `false-time` the attacker's own arithmetic overflowed, and so did the simulator's clock in a sleep without
end. In nine of the searches those panics filled the archive for the slowest update, so their figures between handovers are weaker than the time suggests. Both are mended.

## Eleven more core-hours

Twelve searches ran for 400 s on 8 cores each, with seeds 201 to 212 and the same settings, at dbf4f22. They made 8,490 runs, and all but one began from the
worst plans above. **None broke a promise of safety, and no answer was marked.**

| Setting | Also | Slowest between handovers, ms | At a handover |
|---|---|--:|--:|
| 25 ms: claims 800 and 875 | | 706 | 588 |
| | `--recover-every 4` | 713 | 592 |
| | 3 and 5 benched | **865**, with 20 updates a second | 710 |
| 100 ms: 2,000 and 2,300 | | 1,939 | 1,923 |
| | From random plans | 1,932 | 1,530 |
| | `--recover-every 4` | 1,930 | 1,920 |
| | 3 and 4 benched | 1,940 | 1,937 |
| | `--recover-every 4`, 2 benched | 1,908 | 2,014 |
| The map: 2,600 and 3,400 | | 2,437 | 2,399 |
| | `--recover-every 4` | 2,479 | 2,456 |
| | 1 and 2 benched | 2,562 | 2,473 |
| | `--recover-every 4`, 6 benched | 2,423 | 2,792 |

- The 865 ms are [the idle cluster](view-timer.md#left-as-it-is) again. With 40, 100 or 300 updates a second the same plan takes 717.
- The map kept to its target this time. But the search was half as long, and nothing was changed to mend the 2,651 ms.
- Two runs with `inflate 2000` were killed, on a machine whose 32 GiB were nearly full. Replayed alone, one passes and takes 9.9 GB, for seven sites and their simulated disks.
  We did not find out how much of that the replicas hold.

## Eight more, from sharpened plans

By dbf4f22 a leader that sends no certificates was passed over, which had [blunted some of the starting plans](review-of-tests.md#the-changes-since-28aa5c4). So twelve searches ran again at cc62793,
for 300 s on 8 cores each, with seeds 301 to 312. They made 7,128 runs. All but one began from `worst.txt`, which has the sharpened plans, and from their own setting's worst at dbf4f22.
**None broke a promise of safety, and no answer was marked.**

| Setting | Also | Slowest between handovers, ms | At a handover |
|---|---|--:|--:|
| 25 ms: claims 800 and 875 | | 786 | 702 |
| | `--recover-every 4` | 727 | 723 |
| | 3 and 5 benched | 727 | 726 |
| 100 ms: 2,000 and 2,300 | | 1,915 | 1,922 |
| | From random plans | 1,920 | 1,785 |
| | `--recover-every 4` | 1,933 | 1,534 |
| | 3 and 4 benched | 1,937 | 1,936 |
| | `--recover-every 4`, 2 benched | 1,932 | 2,032 |
| The map: 2,600 and 3,400 | | 2,539 | 2,399 |
| | `--recover-every 4` | 2,563 | 2,780 |
| | 1 and 2 benched | **2,622** | 2,616 |
| | `--recover-every 4`, 6 benched | 2,430 | 2,788 |

- **The map misses its target again**, in 77 of that search's 751 runs. Between handovers, all four of its settings are worse than at dbf4f22, by 7 to 102 ms.
- At 100 ms, plans with `inflate` made honest leaders lose up to 10 views in a run. That did not lengthen the slowest update, and was not looked into.
- The 865 ms of the idle cluster were not reached with these seeds. Nothing was changed to mend them.

## Against a chair

A [stable leader](stable-leader.md) can do more than waste a turn, so the search got more verbs. `dangle` leaves a block one vote short of its notarization, and gives that vote
to one site at the last moment, or never. `omit`, `shun` and `drag` keep one update, one registrar or all updates waiting while blocks come on time. `abstain` and `complain` do what they say.
A move can be tied to the `phase` of a handover, and to the views of a chair or a deputy.

There was time for about 30 plans by hand and one search of 157 runs, which took 13 core-minutes. All were on the map with seed 1, before a failed chair lost its lease.
**That is far too little to call any figure the worst.** No answer was marked, and no promise of safety was broken.

| Hostile | What they do | Slowest update, ms |
|---|---|--:|
| The chair and its deputy | Fill the chair's room with a colluding registrar's updates, and abstain, so that it stays full | **3,984**, and 1,846 once a chair had to keep room for modest registrars |
| The first two chairs | Censor, abstain, and hide their fences in every other lap | **2,148** |
| The chair and its deputy | Censor, dangle blocks, and begin to hide their fences 1.2 s later | **2,104** |
| The same, just after a handover that they have caused | Censor, withhold the deputy's block, and hide their fences | 1,980 |
| The same | Keep every update waiting for 200 ms, and abstain, for 25 s | 1,328 |
| Two that do not lead | Abstain, and hide their fences | 977 |

- The first was found by reading the rule that excuses a chair without room. By hand it took 2,218 ms, and the search added the abstention.
- A fence that is hidden from the start costs less than one that is hidden late, since a holder that is often late gets grants of no length.
- In several plans an honest leader that followed a hostile one lost its view. That was not looked into.
- Our first plans for sites that are all 50 ms apart did no harm at all. The first chair had failed while the sites started, so the gang never led. A test now checks that each of these verbs delays updates.

## What it cannot see, and what went wrong

- Computing takes no simulated time, so floods and costly updates are left to the benchmarks.
- `shortcut` makes the gang's links take 1 ms. That is fair where the delay is only an upper bound. On the map it is faster
  than light, so search there `--without shortcut`.
- A plan that depends on exact instants loses its sting when the code changes: one fell from 835 to 540 ms. So the tests keep
  plans whose moves hold in every lap, and after a change to consensus the search should be run again from them.
- One break soon fills the archive and hides the next. `--without` takes its verb away.
- The first "broken promise" of a search was the attacker's own block, too large for its own link. The first lost view at
  100 ms was a miscount at the end of an epoch.
