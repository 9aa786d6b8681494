# Bug 392: why queries waited in an overload

This follows [the client's window](bug-392-overload.md), which left referrals with a p99 of 430 ms for no known reason.

## The causes

1. **Most of those queries waited at a real fence.** A version was fenced when it was executed, and then stood for 300 ms or more in the signers' queue.
   At 13,000 updates a second that fences 2% of a zone of 100,000 names, so the p99 is the length of that queue. We had assumed that all of it was lapsed leases.
2. **The refused ones did meet a lapsed lease.** A site can use a grant only when it has executed what its grantor has fenced. Blocks of 1,800 to 3,000 updates took 50 ms to execute
   and waited 60 ms for it, on average, and a lease leaves 110 ms. A site without a lease then executes its backlog a second time, to make a pledge, and falls further behind.

## What was built

The signers are *saturated* when an overload has lasted for a second, and most of its updates are saved (`mempool/window.rs`). Then:

- A block has at most half as much again as recent ones, or about 900 updates, and 285 ms of work are in flight in place of 475.
- A version is fenced only when it is signed. That costs one delay, beside a second in the queue.

Also, each registrar's first update goes ahead of all rounds if it is small. One round of 400 registrars is 24,000 updates, and a newcomer used to wait behind all of it.

## The options, measured

    septet-lab bench --size 100000 --registrars 400 --qps 10 --refresh off --seconds 8 --updates N

Seven sites and the load had 32 quiet virtual cores without AVX-512 IFMA. One release build had a switch for each option. A probe asked for about 1,000 referrals in the last 6 s,
so a p99 rests on ten of them, and jumps when the share of slow ones passes 1%. Each figure is one run.

| Offered | Option | Saved a second | From proposal to acknowledgment, ms | Referrals' p99, ms | Refused, % |
|--:|---|--:|--:|--:|--:|
| 20,000 | None | 13,941 | 492 | 137 | 0 |
| 20,000 | Small blocks and window | 17,328 | 221 | 94 | 0 |
| 45,000 | None | 13,097, 14,164 | 549, 485 | 157, 33 | 0.65, 1.3 |
| 45,000 | Later fences | 12,841 | 546 | 9 | 0.22 |
| 45,000 | Blocks of half the size | 12,722, 14,135 | 495, 441 | 152, 6 | 0.22, 0.42 |
| 45,000 | Small blocks and window | 12,088, 13,887 | 247, 240 | 84, 98 | 0, 0 |
| 45,000 | The same, and niceness | 12,980 | 247 | 82 | 0 |
| 45,000 | The same, and short slices in its place | 12,865 | 242 | 89 | 0 |
| 45,000 | Half the size, niceness and short slices | 11,498 | 542 | 7 | 0.11 |
| 100,000 | None | 11,816 | 582 | 192 | 2.2 |
| 100,000 | Small blocks and window | 12,025 | 244 | 5 | 0 |
| 100,000 | The same, niceness and short slices | 12,152 | 257 | 3 | 0 |

All rows but *None* had the later fences too, in their first form: a version was put off once 1,000 facts had waited 75 ms for the signers.
With a small window that was reached only now and then, which we take for the cause of the p99s near 90 ms. The rule that was chosen has no such threshold.

## As built

A second such machine ran the chosen rules, once each ([the options](earlier-figures.md#updates)). No referral was refused. Nothing older ran beside them.

| Offered | Names | Registrars | Seconds | Saved a second | From proposal to acknowledgment, ms | Referrals' p99, ms | Usual times again after, s |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 18,000 | 1,000,000 | 400 | 60 | 13,136 | 363 | 4 | |
| 26,000 | 50,000 | 100 | 8 | 15,165 | 343 | 118 | |
| 40,000 | 50,000 | 100 | 12 | 12,390 | | 10 | 4.3 |
| 45,000 | 100,000 | 400 | 8 | 15,014 | 399 | 115 | |
| 95,000 | 50,000 | 100 | 12 | 9,124 | | 43 | 5.9 |

**The aims of 90%, 10 ms and 3 s are missed.** More is in flight than with the switches, probably because the reserve is whole and blocks may grow. The short runs may also include the time before saturation is found.
Neither was looked into. In the first row replicas and load took 27 of the 32 cores, and an update cost a replica 267 µs, of which the connections' threads had 50 and the mempool's 12.

## What was not kept

- **That first form.** Between continents a large block takes about as long to sign as its threshold there, so it could have added a delay to every update.
- **A block limit of a fixed time's work.** That is what the table had, at 80 ms. Where a view takes longer, each block would prove less than the one before, down to the least size. This was reasoned, and not run.
- **A smaller reserve for small registrars,** which the table had too. Beside two leaders that stuff their blocks, honest updates have only the reserve.
- **Niceness** of 3 to 10 for connections, signing, assembly and images. The voting thread's wait for a core fell from 73% of the time to 45%, and nothing that a user sees changed.
  Those runs had hardly any queries. On small machines with many, it may yet keep views from timing out.
  Under a flood of queries it would take time from updates.
- **Time slices of 0.2 ms** for the threads that answer and keep leases (`experiments/update-speed/short-slices.patch`). The former's wait for a core fell from 14% to 2%.
  But the sandbox would have to allow `sched_setattr`, with which a thief in a replica that runs as root could take real-time priority. Drop `CAP_SYS_NICE` first.
- **Leaving out the clerk** for updates that go to all sites. By a profile it would save about 5% of a replica's CPU, for a second copy of the rules for strangers and rushes. Not built.

## What it costs, and what is left

- Voters blame a leader for leaving an update out only while less than 337 ms of work is in flight. That was 506.
- A large first update has no place before the rounds. About 150 keys that each keep one update of 2 ms due could keep it waiting.
- The start of a flood still lets 20,000 updates in, which a small machine needs seconds for (`known_bug_392_...`).
- At five times its best the load generator takes 4 to 6 of the 32 cores.

## One false acknowledgment ended the client's back-off

A model found this by reading. Once any site had signed a verdict, the client took the update as decided, and no longer counted the others' "busy" replies. So a hostile site could keep it from slowing down.

An update now counts as decided when f + 1 sites have signed. Each earlier signer is worth one more round of asks without a permit, so that an update which has an outcome does not queue for it.
The cost is that two hostile sites can have a turned-away update sent twice more. `full_sites_are_spared_most_further_updates_and_a_hostile_one_holds_none_back` has the case.
