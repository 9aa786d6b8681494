# Restarts and packet loss at the seats

Figures are from `septet-lab sim --measure --delays deploy/world.csv`, in virtual time.

## Leaders that are heard and cannot propose

[The records](record-with-the-stable-leader.md#after-the-last-fixes) had updates of 2.3 to 3.5 s when the chair and its deputy were restarted together, and no cause.
We first tried 22 timings of such restarts in the simulator, and none took over 1,400 ms. Old disks added little. The missing part was noise: with 0.3% packet loss the simulator gave the records' figures.

A restarted replica sends heartbeats long before it may vote, and one with an old disk never may. So it was not silent, and got a whole deadline. The two restarts also look like stalls of two links, so that very little other noise added three stalls to that deadline.

**A heartbeat now says that its sender cannot vote yet,** and nobody waits for such a leader. Two such sites also count as absent, so the third leader gets the grace period. A hostile site gains nothing by saying so that silence would not give it.

| The slowest update in ms, with `--old-disk 2@1 --old-disk 6@1 --back-after 0.02` | Before | After |
|---|--:|--:|
| At 0.3% loss, in six seeds | 1,942 to 3,477 | 1,362 to 1,599 |
| The sites run in turn, for 5 ms each | 1,853 | 1,232 |
| No noise, and the first two chairs in place of chair and deputy | 1,918 | 1,390 |

We first counted that time as silence. The first seed then took 2,401 ms in a run in which it had taken 2,222, because noise also lengthens the wait for a silent leader. The real records were not made again.

## The onset of packet loss

At 3,000 updates a second a block has a dozen packets, so the chair's blocks stall at once. That is no evidence, since a hostile chair can forge it. Heartbeats are evidence, but few of one site's six links have stalled when the first deadline comes.

| Runs in which the chair falls as 1% loss begins | 3,000 a second |
|---|--:|
| Four of a site's own links must have stalled | 9 of 12 |
| Three beside the leader's, which a hostile leader could stall anyway | 6 of 12 |
| Or any of the cluster's links that the leader and two other sites do not explain | 0 of 12 |

Each heartbeat has ten more bytes for the last rule: the longest recent stall of each link to its sender. A site disregards the links of the leader and of any two others, and allows for the longest stall that is left in the worst case.
So two hostile sites, with any lies, and one honest site that stalls still lengthen no other site's deadline. The price is that three sites that each stall once within 10 s give a hostile chair more time, where it took four.

## One limit for a block's numbers

Two panics came from sums with a parent's view, height or date, which a hostile leader had set to the greatest number. Each had got a checked sum at its place.
Now no replica holds a block whose epoch, view, height or date is above 2^60, from a peer or from its journal, and the sums are plain again. Voters check those four exactly, so no final block is affected.
The lab's hostile leaders propose 2^60 in place of greater numbers, since that is the worst that reaches a sum. Uptimes are only claims, may be anything in a final block, and keep their saturating sums.

## Seeds whose attackers lead

Random seeds draw hostile sites that seldom lead. The seeds from 71,000,000,000 give the attackers the chair, and its deputy or the next chair, beside the usual faults. A quarter of the tests' new seeds come from there, and other seeds play as before. The first 66 passed.
