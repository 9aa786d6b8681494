# Four rules for timeouts, and benching that ends no epoch

D is the one-way delay between sites. Figures are from `septet-lab sim --seed 1 --measure`, in virtual time, with 10 to 40 updates
a second. [docs/latency.md](../docs/latency.md) has the argument, and [separate-machines](separate-machines.md) the real runs.

## The problem

Under the lab's own attacks the slowest update took 32 D + 600 ms. On the map of `deploy/world.csv` a routine handover took 2.45 s with
no fault, and honest Sydney was benched. The timeouts were 4 D + 150 and 8 D + 200 ms, long enough for a voter to fetch a withheld block.
Around them had grown a clock that slowed down, the same clock leaping ahead, a wrapper that converted between the two, Simplex's own
skip policy, and a table of who had lately asked for whose blocks. Nobody could say what they added up to.

## The timer

Simplex takes two fixed timeouts. We give it two that are decades long, and its runtime hands a sleep of that length to our own timer
(`consensus/timer.rs`). That is a smaller trick than bending its clock, and lets one function decide. Its rules are at the top of that file.

- **Three delays suffice if blocks are forwarded.** Simplex can forward to all whose vote it has not seen, but at a quorum two honest votes
  are always missing, so each block would travel 20 times and not 6. We wait 10 ms for those votes first.
- **The skip policy is off.** A new engine has heard nobody, and split the vote on a far leader. That was the 2.45 s. A leader's own vote to
  nullify is ignored with it, so the `revoke` attack, and the penalty for it, are gone.
- **An idle leader's wait.** Waiting 100 ms for updates keeps an idle cluster cheap, and would lengthen every hostile view. Starting the timer
  only when the voter has work fails: a hostile site can give work to one voter alone, and so spoil an honest view. Idleness is now read
  from notarized blocks, which voters pass on.
- **The back-off** is twice the overrun that f + 1 leaders have shown in the last lap. A leader that is silent or behind gets
  [4 s of it at most](failing-disks.md#three-faults-that-outlast-their-cause).

## With benching, and without

[`experiments/no-benching`](../experiments/no-benching) accuses nobody. Sites 6 and 7 are hostile for 60 s, and the first laps, before they
are benched, set the p99 and the slowest. This was before releases took one delay, when a clean run had a median of 174 and 626 ms.

| | With: p50, p99, slowest | Without |
|---|---|---|
| `silent`, D = 25 | 175, 250, 298 | 179, 267, 298 |
| `slow-leader`, D = 25 | 171, 337, 364 | 200, 370, 384 |
| `grind`, D = 25 | 175, 356, 544 | 205, 569, 636 |
| `grind`, D = 100 | 639, 1,544, 1,629 | 710, 1,674, 1,720 |

The worst case is the same, as the argument says. But without benching it is also the *usual* case: every lap has it, for as long as the attack
lasts. With benching, the laps after the first few are clean until the term ends, and each term is twice the last. The number that matters most is
a p99 with two faulty sites, so benching stays, and was made harmless:

| How a change of leaders takes effect | |
|---|---|
| It ends the epoch, as before | An attacker can time it. It voids an honest block and gives hostile sites fresh turns |
| Voters skip a benched leader's view | Two honest sites can be framed, and their two skipped views add 2 D to the bound |
| The benched leave the rotation, from a view that the log names | A site that has missed that block agrees with the others on no leader, and with two sites down it is needed to finalize anything |
| **A substitute takes the turn, from such a view** | Other turns never move, so most leaders stay agreed. `rotation.rs` tests every change for 4, 7 and 10 sites |

A leader is allowed what the table says that its distance costs. In 100 s on the map nobody was benched, and with two sites killed only those two.

## What we got wrong

- A view that was cut short for silence did not count towards the back-off. With two hostile sites and 1% loss, TCP's stalls made honest leaders
  look silent, every view failed, and 139 of 400 updates were not saved. It counts now, and silence allows for one retransmission. All 400 are
  then saved, the slowest in 5.2 s at D = 100.
- Views that fail while voters wait for the signers had lengthened the timeouts once before, and the new back-off let them again. The
  seed that was kept from the first time caught it.
- We wrote that a wrong idea of who leads is no danger. But Simplex accuses the supposed leader of equivocating, and its link was then cut for
  10 s. The searching attacker found it, with 801 marked answers, and seven real machines probably met it too. An engine now keeps its epoch's
  last schedule, and a link is cut only for a flood of accusations.
- After a partition the timeouts stayed long for a lap, and one hostile leader used that to break the 2 s. One view on time now caps them.
- The monitor ignored views that were far longer than their timeout, so it was blind exactly while the back-off was on.
- It charged a slow leader only what exceeded the tolerance. With timeouts this short that took 50 s to bench one at D = 100.

## A site's return

Seeds 111623 and 112009 missed the 2 s after an outage. Hostile sites had helped to nullify views while honest ones were away, so the back-off had grown.
A site's return takes it back, but counted only once in 30 s. An ordinary restart shortly before had used that up.

We looked for one rule in place of the back-off's exceptions, and there is none that looks only at views. Two hostile sites that are late beside an
absent honest one look the same as a slow honest site beside two that abstain, and the second needs longer timeouts. Only the return tells them apart.

| A return counts | Against it |
|---|---|
| Always | A hostile site that comes and goes keeps a slow cluster from ever finalizing |
| Once in 30 s | These seeds. And two hostile sites can still reset the back-off every 15 s, for ever |
| **Four times for each site, from one finalization to the next** | In a slow cluster hostile sites can make the back-off start over eight times after each finalization |

The same count now [ends the throttle's pause](unfinalized-views.md). Updates resume 0.3 and 0.6 s after those two outages.

## A leader that is behind

A leader with a slow disk sends heartbeats, and so cost the whole timeout for a proposal. It could say that it abstains, but it learns of
a slow flush only late, and one that has just returned does not know that it is behind. Its votes are no measure either, since hostile
sites can leave an honest one nothing to vote for. But every site passes on each certificate. So a leader whose certificate for a view is not here a
round trip and 110 ms after ours is treated as silent (`consensus/laggards.rs`). Times are in ms, from one run each at 20 updates a second.

| | Before: p50, slowest | After |
|---|---|---|
| The map, London and Tokyo with slow disks | 888, 1,996 | 829, 1,329 |
| The same, beginning 0.9 s later | 923, 1,997 | 798, 1,698 |
| The map, Dallas and Washington | 961, 1,888 | 845, 1,569 |
| D = 100, two slow disks | 617, 1,419 | 563, 1,153 |
| D = 25, two slow disks | 173, 570 | 158, 350 |
| The map, 1% loss | 861, 1,992 | 846, 1,476 |
| D = 100, 1% loss and two `grind` | 2,229, 4,524 | 1,766, 4,525 |
| The map, a handover every 2 s | 619, 811 | 626, 823 |

`grind` then sent no certificates, and so was passed over too. It [has been mended](review-of-tests.md#the-changes-since-28aa5c4), and the rule gains nothing against it.
A short search from the worst plans, of 151 runs, cost no honest leader a view. On [separate machines](separate-machines.md#between-continents) two slow disks then gave 2,285 and 1,792 ms.

## Left as it is

- **An idle cluster under attack**, 25 ms apart, takes 873 ms, where a busy one keeps to 800. Each hostile leader gets the 100 ms for idling. Halving
  that would mend it, and make every idle cluster run half as many views again, for ever.
- **The worst attack on the map** took 2,651 ms, against a target of 2,600. Two hostile views each last as long as an honest leader may need if it depends on
  the farthest voter, and nobody knows that they are hostile. By the argument, `--slack 50ms` takes 50 ms off.
