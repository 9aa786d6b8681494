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
(`consensus/timer.rs`). That is a smaller trick than bending its clock, and lets one function decide. Its four rules are at the top of that file.

- **Three delays suffice if blocks are forwarded.** Simplex can forward to all whose vote it has not seen, but at a quorum two honest votes
  are always missing, so each block would travel 20 times and not 6. We wait 10 ms for those votes first.
- **The skip policy is off.** A new engine has heard nobody, and split the vote on a far leader. That was the 2.45 s. A leader's own vote to
  nullify is ignored with it, so the `revoke` attack, and the penalty for it, are gone.
- **An idle leader's wait.** Waiting 100 ms for updates keeps an idle cluster cheap, and would lengthen every hostile view. Starting the timer
  only when the voter has work fails: a hostile site can give work to one voter alone, and so spoil an honest view. Idleness is now read
  from notarized blocks, which voters pass on.
- **The back-off** is twice the overrun that f + 1 leaders have shown in the last lap.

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

## Not built

A leader with a slow disk sends heartbeats, and so costs the timeout for a proposal. It could say that it abstains. That would save 2 D twice,
in the laps before it is benched, for a fifth rule.
