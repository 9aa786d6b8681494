# Short leases, and a handover that marks no answer

D is the longest one-way delay between sites. Figures are from `septet-lab sim --measure` unless they say otherwise: one seed,
10 updates a second, 12 to 60 simulated seconds. Sites 6 and 7 are the hostile ones.

## The problem

A lease lasted 8D + 200 ms, and a dead or hostile holder could make an update wait 10D + 200 ms for its release. Rules for late
holders hid that from the p99, but not from the slowest update. And with two hostile sites a handover left four honest grantors
until the newcomer had seen a block of its own. A ten-minute benchmark marked 6,111 answers.

## What leases add to an update

Let T be the time by which the honest sites have finalized, and so fenced, a version. A lease between two sites lasts their round
trip, one renewal (50 ms) and the slack (60 ms), and its grantor keeps it 3% longer for drifting clocks.

- If every holder reports its fences, the version is released everywhere by T + D.
- Whatever holders do, an honest site's grants from after T do not hold the version up, since their floor is at least that version.
  Its earlier ones end by T + 1.03 × (2D + 110 ms). So the version is released everywhere by **T + 3.06 D + 114 ms**. Signing runs
  beside that, and the later of the two counts.
- A handover adds nothing to this. The successor may release once a quorum has released the handover, which is 3.06 D + 114 ms after
  the handover was final. The next version is final at least 3D after that one, so the successor's own grants may end later still.
  Its predecessor stays until it has released the handover.
- A site whose replica has restarted, or whose predecessor died at the handover, releases nothing for one lease. It is one of the
  faults meanwhile.

## The length

| Renewal | Messages a second to each peer | A lease must last | |
|---|--:|---|---|
| Ask every 100 ms, and grant at once | 20 | 2D + 160 ms | |
| Ask every 20 ms | 100 | 2D + 80 ms | Estimated to double an idle replica's work |
| One message every 50 ms, with an ask and a grant | 20 | 2D + 110 ms | Chosen |

The grant then answers an ask that has waited, and says for how long, as a reply in NTP does. A holder still counts on its own clock
from a time that cannot be later than the grant. No ask is made for a waiting query any more, so the server lost its call for a lease.

An idle replica took 82 ms of CPU a second before and 81 after, at the default delay. At 100 ms it took 51 and now takes 65, since
leases used to be renewed less often between far sites. Those are real processes, on a machine with a load of 100 on 26 cores.

## Late holders

A holder used to run up a debt for being late, and then got short grants or none. That rule had needed four corrections, so we first
deleted it, and measured it against the short leases alone. Times are in ms, and are from before updates were acknowledged ahead of the seal.

| | With the debts: p50, p99, slowest | Longest wait of a query | No rule: p50, p99, slowest | Longest wait of a query |
|---|---|--:|---|--:|
| D = 25, no fault | | | 198, 228, 232 | 80 |
| D = 25, holders that never report | 194, 229, 232 | 79 | 289, 334, 334 | 189 |
| D = 100, the same | 714, 827, 827 | 303 | 808, 935, 942 | 424 |
| D = 100, and `grind` too | 782, 1,757, 1,831 | 303 | 865, 1,821, 1,841 | 416 |
| D = 25, 1% loss: a name that does not change | | 25 | | 3 |
| The map, 1% loss: the same | | 393 | | 270 |

A rule wins nothing in the worst case, and we took that for a reason to have none. That was wrong. Without one, a single slow or hostile
site holds up *every* update, and between near sites a lease is several times what an update takes otherwise.
[`experiments/late-holders`](../experiments/late-holders) is that version.

The rule is now one leaky bucket for each holder. A holder is late if it has not reported what a quorum reported a round trip and half the
slack ago, which distance alone cannot cause. If that is so at over a fifth of the renewals, its grants have no length until it has been
punctual for 2 s. A new incarnation starts with the fullest bucket of its site.
Under `slow-fence` the median is 153 ms at D = 25 and 535 ms at D = 100, and the slowest updates, of 295 and 913 ms, are
among the first. With 1% loss no query for an unchanged name waited at D = 25, and on the map one waited 362 ms. With two slow disks at
D = 100 the slowest update took 1,402 ms.

The debts forgave one part in 200, so that no p99 showed a late holder. The bucket forgives a fifth, so as to spare honest sites under packet
loss. **An attacker that stays just within that still raises the p99 by up to a lease.**

## Releasing in one delay

A grantor used to wait for its holders' reports and then tell everyone: two delays. Now it names, with each fence, the runs whose
grants are in the way. Each peer hears those runs itself, and draws the conclusion. That is as safe as the grantor's own release: the
list has every live grant with a lower floor, later grants have a floor at least that high, and a report counts only from the very run
and identity that holds the grant. A holder that keeps quiet is waited out by the ordinary release.

## The handover

The *handover* is the version whose roster first names the successor.

| Option | |
|---|---|
| The successor starts like a restarted replica | Four honest grantors for the whole of a block's ordering. This marked the answers |
| It grants once in force, and releases one lease after its predecessor has ended | A first attempt still marked about 300 answers in 24 handovers. The predecessor ends only when its queries have, and with two hostile sites they wait for the successor's release |
| The predecessor tells it which grants are out | That trusts the replica that is being replaced in case it is hostile |
| Holders change grantors at the handover | Chosen |

Three rules make it safe, and none rests on the predecessor's word or on the time at which it ends.

1. **A holder counts only grants from the roster of its newest fence.**
2. **An incarnation releases the handover that replaces it, and nothing later.** If it fetched that version and did not execute it, it
   does not release it, since a fetched version can stand for several.
3. **A successor releases nothing until a quorum has released the handover**, or until one lease after its predecessor has ended.

We must show that a holder whose lease covers a time has fenced every version that a quorum had released by then. Take the first release
by a quorum for which that fails. An honest site is in both quorums. If the same incarnation granted and released, the old argument
holds. If the successor granted, the holder has fenced the handover by rule 1, and so by rule 2 all that the predecessor released. If the
predecessor granted and the successor released, then by rule 3 the grant had ended, or a quorum had released the handover earlier. The claim
held for that earlier release, so the holder has fenced the handover, and by rule 1 does not count that grant.

So a candidate can grant from its first link on, and the holders have its grants in hand when they need them. That holds only for a run that
began before its incarnation had a ticket. After a restart it first fences a block that was proposed since, and waits out its own earlier grants ([bug 161](bug-161-handover-to-a-restarted-candidate.md)).

The second half of rule 3 takes the warden's word that the predecessor has ended. When a site moves, the new machine's warden knows
of no predecessor, and says so at once. An old machine that did not hear of the handover then went on granting to one side of a partition,
while the new one released to the other. Two more rules prevent that.

4. **While the resharing that moves a site is open, a holder counts the site only if both of its machines grant.**
5. **A replica acknowledges a dealing of that resharing only once a quorum has released the version that opened it.**

The handover takes an honest site's acknowledgment. So by then every holder has fenced that version, and counts the old machine's grants only
together with the new one's, which the new one honours like any others. The new machine has to remember nothing.

| Option | |
|---|---|
| For 90 s after a move, only the first half of rule 3 applies. By then no holder trusts the old roster | Built first. After a power cut from which five sites returned, the new machine among them, nothing was acknowledged for 89.8 s. |
| Also note in a file that a quorum has released the handover | Built second. A crash between the ticket and the note still cost the 90 s. |
| Trust a roster for 5 s, not 60 s | Every stall of the log would mark answers. |
| Count none of the site's grants during the resharing | With two faulty sites, every move would mark answers. |
| **Rules 4 and 5** | Chosen. The price: a new machine that dies after its ticket makes its site one of the faults from the opening of the resharing, and not from its end. |

With the new machine killed just before its handover, and five sites restarted, an update is now saved after 1.2 s (one run, on real processes).

Two more things were needed. An incarnation with no vote now follows finalizations, verified, by votes as well as by certificates. Without
that, queries for names that did not change waited up to 265 ms at each handover (D = 100). And a retiring replica stays for as long as a query
may wait, which between continents is more than the fixed 500 ms that it had.

| `grind,slow-fence`, `silent`, `slow-fence` or no fault | Handovers | Marked | Longest wait, and its limit |
|---|--:|--:|---|
| D = 25 | 192 | 0 | 245 of 500 ms |
| D = 100 | 94 | 0 | 784 of 1,100 ms |
| The map | 91 | 0 | 972 of 1,612 ms |

On real processes at 25 ms, with `grind,slow-fence` and a refresh period of 20 s, 40 s of load marked 3,300 answers before and none after. The
machine had a load of 120 on 26 cores. In that run the p99 of queries for unchanged names rose from 37 to 106 ms: with five honest sites every grant
is needed, and any stall beyond the slack makes queries wait. With no hostile site it was 57 and 45 ms. On such a machine, raise `--slack`.
A second hostile run, with the rule for late holders and a load of 150, **marked 47 answers**, and its slowest update took 3.2 s. We did not
find out whether the load or that rule caused them. The table above is also from before that rule. With it, 20 handovers marked nothing.

With 1% packet loss and no hostile site nothing was marked, at any of the three distances. With two hostile sites as well, nothing was at 25 ms,
and 4 answers were in 40 s at 100 ms. An earlier run of that last case, with the old timeouts for ordering, marked 788.

## Speculation on parents that are not final

A hostile leader can have its block notarized and not finalized. The next block was then executed only when it was final, and round 1 of its
signing began a delay late. Executing it on top of its parent's speculative result took the slowest update under `grind` from 1,792 to 1,662 ms
at D = 100, and from 2,211 to 2,071 ms on the map. It gains nothing with no fault, nor at D = 100 while a hostile holder costs more.

## How it is checked

`replica/tests/main/freshness.rs` runs predecessors and successors side by side at random, and has a mutant for each rule. The simulator's
`split.rs` aims at the handover with whole replicas. It fails with each of the four bugs in leases that `experiments/planted-bugs` plants.
