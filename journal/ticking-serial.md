# A serial that ticks

With 300 updates a second, 47% of denials wait at 25 ms between sites, and 89% on `deploy/world.csv`. Two hostile sites can match any honest answer, so every
honest site must stop showing a serial before another shows the next. That pause cannot be shorter than about one delay. It can only be rarer.
[docs/serial.md](../docs/serial.md) says what users see. It was off by default until level 9, since RFC 2136 §3.6 wants a new serial for each change that is shown.

| Denials that wait | Off | 1 s | 3 s |
|---|--:|--:|--:|
| Simulator, 25 ms | 43% | 3.0% | 0.5% |
| Simulator, the map | 91% | 16.7% | 6.5% |
| The same, with central sites fencing later | | | 5.7% |
| Real processes, 25 ms | 47% | | 1.3% |
| Real processes, the map | 89% | | 6.3% |
| The same, with central sites fencing later | | | 5.0% |

The simulator's zone has 400 names, so on the map about one point is denials whose own NSEC3 records change. It asks every 50 ms, which is coarse at 25 ms.
The real runs were on a very busy machine.

**A wrong guess.** A model had said 4.8% for the map, and the first version missed the aim of 6%. Central sites waited longest: they execute a block first, and its
release waits for the remote sites. Now a site puts a tick's fence off by the longest delay less its own longest, which is up to 71 ms. The simulated p99 of updates went from 684 to 686 ms.
With the remote sites down it would cost a tick's updates that whole time, so it is not done when every version has a new serial.

## What names a zone

Much code took two versions with one serial for the same zone: pledges, stale seals, rescues, the guard and `State::follow`.

- **A counter of all changes, in every seal** would break old guards and exports for good, even after the period is turned off.
- **The serial, and the count of changes since it rose** was chosen. The count is left out when it is zero, so an exact version has the seal of format 6.

That pair cannot show a follower that two steps were merged, since `5+1` to `6` looks like one step whatever lay between. So the books also count all changes that did not tick,
and a step may add one to that or to the serial. A plain count of all changes fails where the period is first turned on.

The seal also has the tick's height. Between ticks a denial's digest covers the serial, so a guard needs no three sites at one version. It then cannot raise its floor to
the proof's height, which only liars may have reached, and the heights that sites claim may be too low. The tick's height is both safe and high enough.

## Where the first rules gave way

- **A rescue's renewal does not tick.** A late testimony can move the estate from `5+1` to `5+3`. Both would become serial 6, and a survivor with the first could not
  tell that it is stale. Adding the count fails too, since `5+3` would pass the later `6`. So a renewal keeps the revision, and only a founding raises the serial.
- **An IXFR waits only 4 s.** A notified secondary asks just after a tick, and Knot's default timeout is 5 s. With a longer period it would never get a transfer. This was reasoned, and has no test.
- **A stopped cluster exports its newest version**, with a warning. It would never tick.

## Review and tests

A review by a model that had not written the code found five faults with the period on. A version loaded after a leap could become an IXFR's base. Renewals were still ranked by serial. In an outage
the seal and ZONEVERSION were shown while a saved update was in doubt. `ixfr_leaves` counted only the tick's own step, and a rescue's warning compared serials.

Fourteen clauses were then taken out, and a test failed for each. The simulator's own tests catch the fence of the serial, the SOA prerequisite, ZONEVERSION, the comparison of revisions and the outage.
Merged steps, the tick of an empty block, the founding, transfers, exports and the guard's digest are caught by tests outside it. The guard's floor at the tick's height has only been reviewed.
42 seeds passed with a period of 1 s, and the promise check passed with 3 s, a guard and six kinds of fault.
Its rescue scene passed too, from the estate `4+21`. That zone had had only four serials, so some survivors' denials lacked an SOA until the renewal: a period lengthens that known limit.

## A period by default

On the map, with a clock that spared the wait for grants, 81 to 98% of denials still waited over 5 ms, and with a period of 30 s 0.4 to 0.7% (release 0.2.0, real processes, 300 updates a second).
The 3 s that the manual advised leave 5%, which is still in the p99. So a new cluster gets 200 times its longest delay.

Sites within 25 ms get none, although 47% of their denials wait. That is the default delay, which every cluster on loopback has, and there a serial for each change is what people expect. The waits are also short: 3 ms in the median.

A query for the SOA still took 90 to 146 ms with a period, because it waited for the seal of any fenced version. It shows nothing that a denial does not, so it now waits as a denial does.
ZONEVERSION, the seal, proofs and a secondary's signed query keep the old wait, and so does every query for the SOA in an outage.

## Ticks on request

With 30 s, an AXFR or an export waited that long, and after a founding or a cold recovery a site needed up to 3.5 minutes to get [its older SOA](older-soas.md). Both now put a signed notice into a block.
The options were weighed by reasoning, and only the chosen ones were built.

- **The notice counts only in its own block**, and is repeated every 250 ms. A wish that stays in the books would need a new entry, and would still tick after its client had left.
- **One site is believed.** An AXFR comes to one site, so no quorum can ask. Hostile sites can thus have 13 ticks in 30 s, which by the figures for 3 s makes about 7% of denials wait (estimated).
- **Ticks for SOAs come from a token bucket**, with one token for each site and a new one in 10 s. At the pace of transfers they would take 18 s. A gap of 1 s for all requests needs no bucket, but gives hostile sites a period of 1 s, with 17% waiting.
  They need no change of the zone, so a far cluster also gets its SOAs if it is idle, or after the SOA's other fields or its key have changed. Without a period nothing asks, and bug 176 stays as it was.
- **Fetching the SOAs from peers** would need no tick after a cold recovery, but does nothing for a founding.
- **An IXFR does not ask.** A notified secondary comes just after each tick, when the zone has changed again, so it would keep the serial at 3 s for ever.
- **An AXFR always asks**, also from a notified address, because a backup from there must have every saved update. Secondaries that take only AXFR are notified together, and so share one extra tick.
  Two whose long transfers are out of step can each put the other behind. That is open. Holding back their NOTIFY would end it, and would double their lag.

`sim --measure` begins after the founding's ticks. That moved its window, and the test for a period of 3 s went from 5.8% to 6.8% on the map, above its limit of 6%.
The window was the cause: 12 s and the last updates' time hold four ticks or five. Seeds 2 to 4 gave 5.8 to 7.3% before this change and 5.2 to 7.2% after it, and 48 s gave 5.9% and 5.7%. The test now runs 48 s there, with the same seed and limit.

## Details that the manual leaves out

| Negative answers that wait over 5 ms | 25 ms between sites | `deploy/world.csv` |
|---|--:|--:|
| No period | 47% | 89% |
| 3 s | 1.3% | 5.0% |
| 30 s | Not measured | 0.4 to 0.7% |

These are from `septet-lab bench` with 300 updates a second, on one busy machine.
