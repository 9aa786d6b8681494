# Bug 450: with two sites killed, the map did not carry 10,000 updates a second

## The problem

On [seven machines](seven-machines.md), Frankfurt and London were killed under 10,000 updates a second. Updates then took up to 10 s, and 8,215 of the largest registrar's were given up.
The simulator had given 1.25 s for the same case, and one machine 1.3 s with the two remotest sites killed.

The replicas' logs showed a lap of seven views that took 2.45 s and had five full blocks, of 5,030 updates each. That is 10,200 a second, so the backlog of the first second never drained.
Each view spent 50 to 150 ms beyond the distance before a voter accepted its block. That time grows with the block, and the simulator has none of it.

## Options

| Option | Result |
|---|---|
| Take work off the way from a proposal to the votes | **Taken.** It gains about 20 ms a view, which is not enough alone |
| A capacity of 8 D and not 6 D at every distance | Refused in review: at 100 ms, where 2 s are promised, hostile leaders could cause a third more work |
| A block may also use the capacity of the failed views before it | Not built. It keeps that bound everywhere. But a block on the map could have 3.9 MB, and Washington, which leads twice in a lap, was also short of its own share |
| 8 D only beyond 100 ms | **Taken** |

With both changes, and [the rehearsal on its own thread](seven-machines.md#where-the-time-went), all updates were saved, the slowest after 2.1 s.

## The cost

On the map, two hostile leaders can put 2.6 s of one core's work ahead of an update, and not 2.0. Up to 100 ms nothing changes.
In the simulator, at 3,000 updates a second beside two sites that `stuff`, the slowest update took 1,055 ms.

No test fails without the fix, other than that of the capacities themselves. The fault needs real time for computing.

## What remains

With packets of 1,500 bytes, an honest view failed just after the kills, and the slowest update took 6.8 s. All were saved, and the backlog was gone after 11 s.
With two sites down the map has only a third more capacity than this load needs, so every lost second takes several to make up.

After [further changes](the-peak.md), the slowest update took 1.75 and 2.05 s with large packets. Small ones were not run again. The simulator has neither the cost of computing nor TCP's windows. At that load it gives 1.8 s beside two slow leaders.
`known_bug_450_the_map_has_room_for_computing_beside_two_dead_sites` pauses the sites in turn under a light load, which stands for the computing.
