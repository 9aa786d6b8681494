# The deadlines in full

[docs/latency.md](../docs/latency.md) gives the argument for the 2 s. This file keeps the thresholds and factors that it leaves out, as they stood when the manual was shortened for release 0.3.0.
[`timing.rs`](../crates/protocol/src/timing.rs) has today's, and [stable-leader](stable-leader.md) and [chair-under-load](chair-under-load.md) the reasons.

## Who leads

One site, the *chair*, proposes a block whenever it has updates, and does not wait for the votes on the last one. Blocks are 8 to 50 ms apart, and the gap grows with the load. If some round trip is longer than the slack, it is at least 20 ms from 100 updates a second. Its *term* lasts until five sites *quit* it.
A *deputy* then proposes one block, and the next chair takes over. The table fixes these *seats* for an epoch: the chairs are the sites under which updates from all sites are saved soonest,
and the deputies are the remotest. On the map the order begins with Washington, Sydney and Dallas. Where all delays are equal, it begins with the highest number.

A chair whose term has ended is *benched* for a minute, and for twice as long each further time, up to 64 minutes. It keeps its vote. A site that is down stays benched until it is back.
At most two sites are benched. When a third chair fails, the one with the least time left comes off the bench.

The best site that is not benched becomes the chair at the next handover, or as soon as the present chair has made 600 blocks, which takes a minute at most. So a false timeout costs the cluster its best chair for about a minute.
Such a change ends the consensus epoch as a handover does, and delays the updates on their way by about three delays. Where all delays are equal, a chair never makes way.

## When a site quits

Each site passes each update on to the chair, up to about 1,600 a second at once. It passes on the rest, up to 26,000 a second, if a chair with room has not proposed them within a round trip, the gap and half the slack. While over 512 registrars have updates waiting, it does so only every 50 ms and after each finalization, unless the chair leaves updates out.
So a chair that reads none of its clients delays updates by about that time and one more delay, and does not limit their rate.

*Three hops* are the table's slowest route of three from the chair to that site, since two other sites may abstain. Each deadline also has the slack.

| A site quits if | By when |
|---|---|
| An update that it has passed on is not final | The way to the chair, the longest gap between blocks, and three hops |
| In a new term, an update that came too late for the first block is not final | The same, from when that block is notarized, since Simplex allows no second before |
| A block that it has accepted is not final | Three hops |
| No further block is final | The way to the chair, 100 ms, and three hops |
| A deputy's block is not notarized | The way to the deputy, and two hops |
| The leader is silent | A round trip and 50 ms |
| The leader says that it cannot vote yet, or the site had quit it as the last epoch ended | At once |
| Three other sites have quit, or three complain | At once |

A site that has quit alone votes again as soon as the others have finalized what it waited for. So one site's false timeout does not end a term.
Nor does a lost proposal: each site sends its open votes again when a link has been reconnected, or when nothing has been finalized for three delays and 50 ms.

A site *complains* of a chair that stays within these deadlines and still drags. That is so if, for 8 s, most of one registrar's updates are proposed later than a round trip, the gap and half the slack after the site has passed them on.
That time grows, like the deadlines, while links stall or disks are slow.
It is also so if, while its blocks are finalized, the chair keeps an update waiting for 5 s without giving its registrar a fair share, or leaves out a ticket, an order or the sites' uptimes for some seconds.
In a crowd, while the signers are behind, those 5 s begin only when the blocks from before the wait are sealed.

## Under heavy load

The bound above does not hold in these two cases, because an honest chair could not keep it either.

**The chair has no room.** While genuine work takes most of its capacity, deadlines run only for registrars with less than about 60 ordinary updates waiting or unsealed. They run for none if seven or more registrars are busy, or the signers are behind.
This excuse ends once all that was proposed before a registrar began to wait is sealed, and another registrar has over eight times as much in flight. While the signers are behind, it ends only for a registrar with nothing in flight.

**A crowd of updates waits.** Beyond about 1,800 waiting updates, a chair's deadlines grow by 170 ms for each further thousand, up to 1.5 s. No registrar counts for more than 600 of them.
A chair gets this time only in the first 1.2 s of its term, and while it has at least 900 updates decided every half second. From about 3,500 waiting updates on, it proposes blocks of at most 1,200 every 15 ms,
so that sending, executing and signing overlap. At 10,000 updates a second, a hostile chair that does some of the work can therefore add 1.5 s to the bound. [The journal](chair-under-load.md) has the reasons.

## The size of a block

Voters limit a block by the cost of its updates, in time of one core with AVX2. A block may cost 6 D, or 8 D if D is over 100 ms, but at least 500 ms and at most 1.5 s.
One registrar's updates may cost half of those 6 or 8 D, but at least 160 ms and at most 750. All of one leader's updates that are not yet sealed may cost 14 D + 200 ms, or half as much again if D is over 100 ms, but at least 700 ms.
That limits the rate of updates. The last 200 ms of it are only for registrars with little waiting.

| | D up to 35 ms | D = 100 ms | The map, D = 164 ms |
|---|--:|--:|--:|
| Capacity of a block, ms | 500 | 600 | 1,312 |
| Of that for one registrar, ms | 160 | 300 | 656 |
| Bytes of updates in a block at most, MB | 1 | 1.2 | 2.6 |
| A leader's unsealed work, ms | 700 | 1,600 | 3,744 |
| Ordinary updates in that | 4,100 | 9,400 | 22,000 |
| Work that a hostile chair and its deputy can put ahead of an update, ms | 1,200 | 2,200 | 5,056 |

To fill its blocks with updates that need signing, a leader needs a registrar's key. That work is not part of the 15 D. A site with one core needs all of that time.
About a third of it is execution and assembly, which have one thread each unless the block is large, and the rest spreads over the cores. Voters accept at most 250 blocks a second.

The costs assume one Ed25519 zone key. With other keys, a block of new names takes longer than its cost says, by up to these factors, which are [calculated from the cost of a signature](p256-speed.md#block-prices). All the further work is signing, which spreads over the cores.

| The keys that sign | Ed25519 twice | P-256 | One of each | P-256 twice |
|---|--:|--:|--:|--:|
| With AVX2 | 1.7 | 1.7 | 2.4 | 3 |
| With AVX-512 IFMA | 1 | 1.1 | 1.3 | 1.8 |

So with those keys the least capacities are halved. The limits that follow from D are the same for all keys, since far sites need them for their rate of updates.

The chair sends each update to six peers, which takes about 160 Mbit/s at 10,000 a second. TCP can spread a large block over another round trip.
So where a round trip is longer than the slack, an [*outline*](block-outlines.md) goes ahead of each block of over 16 kB. It names the updates by their digests, and a voter that has them all from their
senders votes without waiting for the block. The whole block always follows 5 ms later, so the steps above do not depend on outlines. While deadlines have grown by more than 12 D and twice the slack, leaders propose
256 kB at most, in case the links are too thin for more.

## At a handover: 21 D

A handover ends the consensus epoch, and the blocks after the one that ends it are void. The new epoch's deadlines start afresh, so a hostile chair that ends an epoch at the last moment gains 4 D + 120 ms.
A deputy that ends an epoch comes late in the next, and so does a chair that has failed. Leaders that fail between the last block and its finalization gain [up to 6 D + 60 ms](attacks-at-an-epochs-end.md). That is 2 s at D = 78 ms.

## When the assumptions fail

With packet loss or slow disks, updates are late, but not lost.

- **Deadlines allow for lost packets** once the links to three peers have each stalled twice in 10 s, or those to three peers beside the leader once, or [any links that the leader and two sites do not explain](loss-and-restarts-at-the-seats.md). They then grow by three times such a stall, and after repeated stalls the chair proposes less often.
- **Deadlines allow for slow flushes** that every quorum must wait for, and for routes to three peers that have outgrown the table.
- **Deadlines grow** when the terms of three different leaders overrun, since one of those is honest. They grow by what those terms really took, and fade within seconds once blocks are on time.
  They [shrink at once](bug-43-long-timeouts.md) when a missing site returns, or slow disks or links recover.
- **While two other sites are silent or cannot vote yet,** and for 5 s afterwards, the leader must be honest, and [gets eight delays and 200 ms more](bug-54-two-faults-far-apart.md). With a third fault, a hostile leader can get that time too.
- **A chair slows down** while its blocks are notarized late, so that votes do not queue up behind slow disks.
- **A link is reconnected** after it has been silent for three round trips, a lease renewal and the slack. Leases and votes have a TCP connection of their own, so they never wait behind blocks.
- **A backlog enters gradually.** For 20 s after updates have stood still for 5 s, leaders propose only as much as the sites have just signed in their usual time. That begins at about 330 updates, or 1,750 on the map,
  and grows with each version. So queries do not wait behind the backlog.
