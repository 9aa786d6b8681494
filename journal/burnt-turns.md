# Burnt turns: where the second second went

## The problem

Two hostile leaders in a row burn two timeouts, 860 ms at 25 ms between sites. Yet at 3,000 updates a second
`withhold,flood` took 2.6 s ([slow-leaders.md](slow-leaders.md)). And two dead sites gave a p99 of up to 628 ms
against a target of 400 ([separate-machines.md](separate-machines.md)).

With `SEPTET_LOG=septet_replica::consensus=debug` a replica logs each turn and each block. That showed three things.

1. **Slow turns were taken for slow signers.** A leader called the signers behind when the oldest unsealed block was
   225 ms older than its parent, and proposed 64 names. One burnt turn is enough for that. So with thousands of
   updates waiting, honest turns carried 64, and the rest sat through the next two burnt turns as well.
2. **Each dead leader cost a whole timeout,** even when it had been silent all through the one before.
3. **An epoch began with whichever leader its number gave.** That could be a new incarnation, which learns only from
   the seal that it is in force. By the code, it could also be two hostile leaders that had just burnt their
   timeouts and ended the last epoch: four in a row, which is over 2 s. No run was seen to do that.

## What was built

- A turn counts for at most the pace and two delays in how far the signers are behind (`replica/src/timing.rs`).
- Every live replica says something on each link at least every 100 ms. A leader that has been silent for 150 ms
  while four sites were heard is not waited for (`order/leaders.rs`). Simplex has no call for that, so its clock
  leaps past the timeout. A replica may vote to nullify at any time, so safety is untouched. Distance makes nobody
  silent: messages come later, but as often. The price: a leader that stalls for 150 ms loses that turn, where it
  used to take 250.
- The log orders each epoch's turns (`ledger/src/schedule.rs`). It begins f + 1 sites after the leader that ended
  the last, and a new incarnation leads last.

## What was not

These were weighed by reasoning, and none was measured.

- **Skip a leader whose last turn timed out.** Each voter would decide that by its own clock. A hostile leader can
  make the next, honest turn look slow to one voter, and then abstain. Four votes notarize nothing, so that honest
  leader's turns would burn too. Silence is different: no third site can bring it about.
- **Give up early on a block that is named and not sent.** That beats our `withhold`, but not one that sends its
  block to two honest sites. The worst case would stay, and the table would hide it.
- **Keep suspects apart.** The longest wait is in the first lap, when nobody is suspected.
- **Larger blocks.** Three of 256 KiB already take the backlog, and five honest turns follow two burnt ones.

## Measured

### Hostile leaders, at 3,000 updates a second

    septet-lab bench --size 20000 --delay-ms 25 --updates 3000 --seconds 10 --hostile 6=withhold --hostile 7=withhold

Two at a time, each on 16 cores of a quiet 32-core virtual machine, in turn before and after. "After" has the
[link budgets](link-budgets.md) too, and an earlier form of the rule on silence. The first runs of both waited for
their host's processors.

| Slowest update, ms | Before | After |
|---|---|---|
| clean | 579 | 443 |
| `slow-leader` | 2,418, 1,175, 1,461 | 1,341, 1,387, 1,343 |
| `withhold` | 3,635, 2,564, 1,522 | 1,729, 1,600, 1,691 |
| `withhold,flood` | 1,860, 3,106, 2,688, 1,555 | 1,626, 1,629, 1,523, 1,580 |
| `flood` | 1,329 | 1,172 |

Laps no longer add up, and no run reached 2 s. But the best runs are no better, and **the margin is 270 ms, which
is not wide.** What is left is one pair of timeouts, and then either a lease or the signing of 2,600 updates at once,
on little more than two cores a replica. Only shorter timeouts would cut that.

These runs are short, so they say nothing of throughput: the last update's latency alone takes 3% off it. For that,
run both suites for their own 50 s, with no `--seconds`:

    experiments/update-speed/run attacks results.jsonl --more "--size 20000"
    experiments/update-speed/run attacks-3000 results.jsonl --more "--size 20000"

### Two dead sites

    septet-lab bench --size 20000 --delay-ms 25 --qps 100 --seconds 30 --kill-at 2 --kill-at 2

At 300 updates a second, on a quiet 8-core virtual machine, where the clean p99 is 235 ms. Much depends on how soon
after the kill their turns come, so the second of the kill differs from run to run. These are kills and not power
losses, but nothing here looks at whether a connection was reset.

| Saved, ms | p99 | Max | On loopback, 12 s: p99 / max |
|---|---|---|---|
| Before | 561, 392, 539 | 825, 553, 839 | 422 / 549 |
| Silence before a turn counts against its timeout | 460, 334, 424 | 603, 534, 546 | 244 / 361 |
| Chosen: a missed heartbeat ends the turn at any time | 281, 308, 375, 319, 354 | 515, 617, 590, 573, 608 | 319 / 432 |

The maximum is now about that of the dead sites' leases. Loopback has one run each, too few to rank the last two. The median did not move with two sites dead, from 200 to 213 ms
in all these runs but one, of 244. The 237 ms of separate machines is presumably the fifth fastest of five, and not their leaders.

### A change of epoch

It voids one or two blocks, and that stays. With a handover every 10 s for 60 s, the slowest update took 367 ms
before and 362 after. So the 630 ms of separate machines was not reproduced, and the new order is not shown to cure it.

## Two loose ends of the first table

- **`bad-dealing` named only site 6.** Site 7's dealing fails the public checks, and the log dropped it without a
  word. Replicas now name such a dealer. The doubled p99 did not come back: 307 and 277 ms in two runs, against 257
  and 268 with honest recovery. It was of 10 s, so one slow handover is enough to make it.
- **`equivocate` put out only site 6.** Its block is finalized, by the three honest sites that get it. The first of
  the pair then takes 90 to 107 ms for a turn, against a tolerance of about 90, and the second 35. So one was put out
  after 12 and 22 s in two runs, and the other not within 50. The two honest sites that get the second block could prove the
  lie, but they pass no proof on, and two accusers are too few. They fetch the real block and fence it late, which
  keeps the p99 at 1.26 times the clean one. Not mended.
