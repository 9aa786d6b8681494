# A stable leader

One well-placed site, the chair, leads until it fails. This is how the product orders updates, and [rotating leaders](../experiments/rotating-leaders) are the design that lost.
This file has the design as it was first built, and [an independent check](check-of-the-stable-leader.md) of that. [Keeping the seat](chair-keeps-its-seat.md) and [the chair under load](chair-under-load.md) have what changed before the release.

Figures are from `septet-lab sim --seed 1 --measure`, in virtual time and in ms, one run each. The map is `deploy/world.csv`, with registrars in Washington.
No figure here is from real processes.

## The problem

On the map an update took 576 ms at the median, where distance needs 276. Leaders took turns, each waited for the last view's notarization, and most were far from the registrars.
Simplex already had stable leaders whose proposals run ahead. What it lacks is any defence against a leader that makes blocks on time and leaves updates out.

## The design

[`docs/latency.md`](../docs/latency.md) has the rules. They replace turns, accusations, reputation, the throttle's pauses, and the detection of lagging and late voters.

- **Seats** (`ledger/src/seats.rs`) are fixed for an epoch. A failed term shows in the view of the next block, so no accusation is needed.
- **One deadline for each update,** until it is final (`mempool/oversight.rs`). A second one for its proposal would catch only a careless censor sooner.
- **A quit is a condition, and no decision.** A site nullifies each view for as long as its reason holds. Simplex lets it finalize again once the others have, so a false timeout heals.
- **Complaints** are gossip, and not votes. A site whose route to the chair is bad would otherwise never finalize, and count as a fault.
- **Tickets, orders and hellos** used to wait for their holder's turn. They are now gossiped, and have complaints in place of a deadline.
- **The raise ends the epoch,** so that the terms change. An epoch of an old level runs under the same pacemaker, with terms of one view.

## What each change gains

| On the map, at 300 updates a second | Median | p99 |
|---|--:|--:|
| Rotating leaders | 576 | 695 |
| Rotating leaders, and early fences | 445 | |
| The chair | 470 | 480 |
| The chair, and early fences in their first form | 319 | 437 |
| The same, once early releases [wait for three sites that do not lead](early-fences.md) | 343 | 393 |

| With all of that, at 100 updates a second | Median | p99 | Slowest |
|---|--:|--:|--:|
| A recovery every 3 s | 343 | 496 | 553 |
| The chair and its deputy are killed | 526 | 1,089 | 1,168 |
| The first two chairs are killed | 689 | 1,343 | 1,370 |
| 1% loss for 30 s. One chair falls as it begins, and none after | 632 | 1,243 | 1,480 |
| Sites 25 ms apart, at 300 a second | 129 | 143 | 145 |
| Sites 1 ms apart, three of them with flushes of 200 ms, at 50 a second | 487 | 784 | 794 |

The three worst plans that a short search found stay within 2,000 ms once failed leaders lose their leases. The worst known against rotating leaders took 2,651.

## Lost packets

The simulator stalls a connection for two round trips at each loss. A chair sends about seven times as many packets as rotating leaders did, so at 1% every link is nearly always stalled.
Rotating leaders took 853 ms at the median, and 1,743 at most, at 300 updates a second.

| On the map at 1% loss | Median | Slowest | Chairs lost in 10 to 12 s |
|---|--:|--:|--:|
| Fixed deadlines, and the back-off (300 a second) | 968 | 1,604 | 6 |
| Deadlines that follow the latest measured round trips (300 a second) | 986 | 1,801 | 7 |
| Deadlines that follow the gaps between heartbeats (100 a second) | 1,028 | 2,124 | 2 |
| And a chair that does not take a stall for congestion | 1,105 | 1,789 | 1 |
| And a gap between blocks of a quarter of a stall | 754 | 1,789 | 1 |

The second row failed because a stalled connection delivers all its grants at once, and the latest is then fresh. The last lost chair falls within a second of the loss beginning on all links, before two stalls have ended.
We then made the gap half a stall, since one query was refused beside two dead sites.

## Wrong guesses

- **We took any lack of room for an excuse.** A chair with one registrar's key then kept its room full, and held all updates for 3,984 ms (the search found it).
  An honest chair now keeps room for modest registrars, so a few busy ones excuse nothing.
- **We assumed that a new chair proposes ahead at once.** Simplex measures its window in view numbers from the last notarization, which lies in the old term. So the second block waits two hops for the first,
  and honest chairs were quit just after hostile ones. Updates now go to the next chair while the deputy leads, and later ones count from that notarization.
- **The first chair of a new cluster nearly always failed,** since a proposal is sent once and its peers' engines were not running yet. Attacks that were aimed at it then attacked nobody, and passed.
- **One leader's unsealed work** was to stay at one block's capacity. That would have limited sites that are 100 ms apart to about 5,000 updates a second, by calculation. It now follows the time to a seal.
- **Complaints ignored the back-off.** In a slow cluster updates waited 5 s under every chair, so each was quit as its term began. Only a chair whose blocks are being finalized now draws them.
- A chair applied its own deadlines to itself, and so was the first to quit when its blocks were a little late.

## What it costs

- A hostile chair is no longer passed by within a view. Between sites 25 ms apart, a censoring chair and deputy hold updates for 466 ms, where two such turns took under 400.
- When a chair fails, its honest deputy has no lease until the next chair's first block is final, and its queries wait for a round trip.
- Without a serial period, more denials wait, since versions overlap: 875 in a thousand against under 500, at 25 ms and 43 updates a second. None waits longer than before.
- A chair decides races between registrars for as long as it leads. No site can tell an order from luck within a round trip.
- Far clusters make as many blocks as near ones, which takes CPU time, also in the simulator.

## Not built

- **Nullify ahead** ([its rules](nullify-ahead.md)) would save one delay for each hostile leader.
- **Deadlines do not carry over a handover.** An honest chair's ending block can take three hops anyway, so that would save only a delay and the slack.
- [Bug 233](bug-233-witness-of-a-step-withholds-its-vote.md) stays. Its rule protects expiry, and can go only once the log defines that.

## Tests that were ported

Each keeps its trigger, with terms in place of turns. Those marked * had a limit that was wider than before. [Keeping the seat](chair-keeps-its-seat.md#the-tests-that-had-become-weaker) says what came of each.

| Test | Change |
|---|---|
| protocol: `pacemaker::*`, `limits::*`; ledger: `schedule::*` | Written anew. Those for lagging leaders, late voters and reputation went with their rules |
| ledger: `a_benched_site_soon_leads_...`, `on_the_map_sydney_seldom_leads_...`; replica: `a_benched_site_does_not_wait_...` | Gone or reversed, since uptimes need no turn |
| ledger: `from_level_8_it_does_not_repair_the_zone`* | Two more entries of the books change |
| replica: `a_leader_has_little_more_than_one_blocks_work_...`*; lab: `running_voters_accept_no_more_unsealed_work_...`* | 700 ms of unsealed work for one leader, and not 500 |
| replica: `backlog::*`, and two tests of gossip and orders | No sample is gossiped. `oversight::*` has the censors |
| `leaders_that_stuff_their_blocks_leave_...`* | 480 ms, and not 400 |
| `a_registrar_that_keeps_changing_others_nsec3_records_...`* | It limits how long a denial waits, and no longer how many do |
| `holders_that_hide_their_fences_...`, `..._takes_four_delays`, `..._keeps_the_p99_under_500_ms` | Lower limits |
| Censors, slow leaders, slow disks, paused sites, `worst.txt`, `known_bug_450_...`, `updates_hidden_behind_a_forgery_...`, `hostile::*`, `early_fences::*` | The faulty sites are those that lead |
| `known_bug_181_...`, search: `known_bug_54_...` | They pass, and are plain tests |
| `unfinalized::*` | They count views, and do not subtract their numbers. `slow_spell` fails terms until a hostile site is the chair |
| `full::*` | The full sites are not benched first, since every site has a seat |
| `orders_turn_the_period_on_and_off_...` | It watches for long enough that each of three ticks may be late by the same 400 ms. The steady time now moves in steps of 250 ms |
| `far_voters_finalize_a_large_block_from_its_outline` | Two updates come at once, so that a block is large |
