# The order of leaders

On `deploy/world.csv`, the p99 of updates from Washington was 790 ms with no fault, and the aim was 720. The sites led by their numbers, which puts Tokyo, Sydney and Sao Paulo in a row.
An update waits for the view that it has missed and then for its own, so two remote leaders in a row make the slowest ones.

A model of Simplex with only the delays gives these longest waits from Washington, in ms. It tried all 720 orders. A site that does not lead has its usual substitute.

| Does not lead | By their numbers | Best order |
|---|--:|--:|
| Nobody | 778 | 724 |
| Sao Paulo | 778 | 724 |
| Sydney | 705 | 677 |
| Sydney and Sao Paulo | 705 | 677 |
| Sydney and Tokyo | 705 | 655 |

The order alone just misses the aim. A second resting site gains nothing if it is the next remotest, and 22 ms at best. So one site rests.

## As built

- **Hill climbing finds the order,** on that model, for the sum of the longest waits from all seven cities. The log does not know where the registrars are, and ten sites have too many orders to try.
- **The resting site still leads one lap in eight.** Only its own blocks carry its uptime, and a site that has never shown one cannot refute a step of the clocks ([bug 158](bug-158-benched-sites-cannot-refute.md)).
  It has all its turns while a jump of the date is in question, or anyone is benched. To end the rest at the first accusation would let one hostile leader change the rotation every two laps.
- **The order changes only with the epoch.** Replicas that differ on the order agree on no leader. The first lap of an epoch stays as it was, since it keeps the last leaders and the newcomer late.
- Any three views in a row still have three leaders, and no stored encoding has changed.

In the simulator, at 100 updates a second for 20 s, the median fell from 611 to 579 ms, the p99 from 790 to 693, and the slowest from 799 to 751.

**The cost.** Washington is the substitute, and leads twice a lap. If it is one of two faulty sites, they have three turns in seven until they are benched.

## Beside two hostile sites

Two of the searching attacker's plans were replayed for gangs that are neighbours as leaders. The slowest update took 2,468 ms among four gangs in the old order, and 2,180 ms among six in the new one.
No new search was run, and an epoch's first lap still has the old order, so the known worst case of 2.65 s stands.
