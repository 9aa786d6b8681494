# Four ways to blind the scout

A fourth attempt on recovery, by someone who had written none of the code, began with the leads of [the third](crowded-ports.md#what-is-left).
Only a working exploit counted. A preloaded library took a real replica over at its first thread, inside its sandbox, and did so again at each restart.
There were seven sites and a period of 60 s. Each figure is one run. Nothing was tried against the key.

## The problem

| The thief | Before | Now it is replaced after |
|---|---|---|
| Holds the replica and the candidate, as an ordinary user with 400 threads. Each restart raises a limit by what the sibling holds, until both have the scout's. Every scout dies when it starts its threads | Still there after 290 s | 94 s |
| Holds only the replica, and spins in 1,000 threads on the site's one core | Still there after 290 s | 109 s |
| Holds only the replica, and calls `listen` without `bind`, which Landlock does not see. That takes a port from callers to every address. An accomplice connects and reads slowly, so the port stays taken when the process has ended | Still there after 290 s | 51 s, at its turn |
| The same as a machine's first replica, which has not reported `Sealed` and has deleted its versions | Each turn was called off, so none was ever overdue | 62 s, at its turn |

For the last two the machine had 15,000 local ports and not 28,232, since our accomplice could hold only 20,000 connections. The replica itself held one at a time.
Our first try used `TIME_WAIT` and let the kernel choose the ports, and was too slow. `IP_LOCAL_PORT_RANGE` lets the thief name each one.

## The options

The scout had been patched three times, so we looked for one rule. These were weighed by argument.

| Option | |
|---|---|
| A scout that sees nothing counts as one that sees the log move | A site that is truly cut off would lose both processes, and be silent in each period |
| Both processes are stopped for as long as the scout watches | The same, and a sound replica's vote is missing for 25 s |
| **They are stopped for one look, and only if a look beside them has seen no move and heard fewer than 2f + 1 sites** | An outage costs one pause of 1 s at most, each time that a recovery is overdue, [unless four sites are left](bug-166-paused-survivors.md). A site whose scout sees the log move is never paused |

A pause takes away the cores and the link, but not what a process holds. So there are three more rules:

- The scouts may use half of the last quarter of the site's threads, which no replica can reach.
- A replica can listen only on the two descriptors that were bound for it, and cannot close or replace them. Refusing `listen` altogether would have needed
  the ports to take connections before anything answers there.
- A turn is called off only on the word of a scout that may have the replicas paused. A scout that sees a seal of the whole zone tells the warden so.

## What we guessed wrong

We took the spinning threads for a case for the pause. With the pause alone the thief was still there after 200 s, and the scout had never been blind. The warden
looks for dead children before it reads a report, and a scout ended right after its last one. From the times in the log, the slowed warden found it dead, started another,
and dropped the report. A scout now stays until it is ended, and one that runs is no longer replaced each time that the recovery is overdue.

The warden also waited for a candidate to die before it ended the replica, and that candidate's threads of low priority got no core. It now ends the replica first.

None of the four runs above needed the pause in the end. The test `a_replica_that_keeps_its_site_from_hearing_any_peer_...` does.

## What is left

The threads have since been bounded, and a scout that finds no port has both processes kept down: see [bug 41](bug-41-thief-holds-on.md).

- Between pauses, spinning threads slow the warden and the scout in proportion to their number, and the warden may still wait for a candidate that gets no core to die on.
  With 4,000 threads on one core the thief was replaced after 135 s, with no pause. We tried no more, since other processes' flushes stalled meanwhile.
  The cure would be a cgroup for each incarnation, which needs a delegated subtree that an ordinary user may not have.
- A pause frees no memory, and none of the ports that outgoing connections hold towards one peer. It does not stop a flood from outside.
- We did not try to feign a move with old seals. That takes the path to f + 1 sites, and suspends a replica, so it helps no thief to stay.
