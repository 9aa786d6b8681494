# Slow leaders, and what each attack costs

## The problem

A leader that proposes just before the timeout breaks no rule, so ordering alone never replaces it. Two of
them in a row, in every lap, would set the p99 for good. The timeouts cannot be tightened: they must cover the
worst honest delay.

## The defence

Every replica times every turn (`replica/src/order/stopwatch.rs`), and says in its own blocks whom it accuses.
A site that f+1 accuse loses its turns, but not its vote (`ledger/src/schedule.rs`). These choices were made by
reasoning, and only the chosen side of each was built.

- **Debts, not averages.** A short average accuses an honest site for one stall of its disk. A long one lets a
  hostile site be slow in one turn of ten, which is all that a p99 needs. So what a turn costs beyond 1.25 times
  the median leader's, plus 15 ms, is a debt, forgiven at one part in 400 of the time. The limit is two
  certification timeouts, more than one stall can cost. Below it, a leader can waste 0.25% of the time.
- **Against the median leader, not a fixed time.** A network that is slow for all then accuses nobody. With
  2f+1 leaders timed, hostile ones cannot move the median outside the honest ones' range.
- **Gravity.** At most f sites are out at once. Two honest sites that are merely far away could hold both
  places, and shield two hostile ones. So an accusation says how much a turn wastes, as a power of two, and a
  graver case displaces the lightest.
- **Terms belong to the site.** The first is a minute, and each further one doubles, up to 64. They survive a
  recovery, since a new incarnation may be taken again at once, and would otherwise bring a clean record every
  few minutes. Two hours of leading pardon a site.

When a term ends, a hostile site gets to run up its debt again. The runs below end before that.

## Measured

These tables are from before [burnt-turns.md](burnt-turns.md) and [link-budgets.md](link-budgets.md), which take up
what they show.

Sites 6 and 7 are hostile from the first moment of the load, with 25 ms between sites. `bad-dealing` and
`bad-chunks` have nothing to attack unless replicas are being replaced, so there one is every 10 s. Throughput is
the updates saved over the time until the last was, as a share of the rate offered: a clean run's is below 100% by
its last update's latency. CPU is that of a whole honest replica; signing is not metered apart. "Named" is for
proven lies, and "Not leading" is as of the end.

### 300 updates a second

    experiments/update-speed/run attacks results.jsonl --more "--size 20000 --seconds 40"

One run each, four at a time, each on 8 cores of a 32-core machine that also ran other work. That shows in the clean
run: rows of harmless attacks beat it by up to 16%, so take the ratios as good to about that much.

| | p50, ms | p99, ms | Max, ms | Throughput | p99 after 30 s, to clean | CPU, to clean | Named | Not leading | Wrong or stale |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| clean | 216 | 296 | 416 | 99.5% | 1.00 | 1.00 | - | - | 0 |
| clean, with recovery | 216 | 311 | 396 | 99.4% | 1.02 | 1.07 | - | - | 0 |
| `silent` | 221 | 317 | 418 | 99.4% | 1.05 | 0.94 | - | 6 7 | 0 |
| `slow-leader` | 218 | 697 | 882 | 99.5% | 0.96 | 1.02 | - | 6 7 | 0 |
| `withhold` | 220 | 1,006 | 1,225 | 99.5% | 0.89 | 0.95 | - | 6 7 | 0 |
| `censor` | 213 | 427 | 604 | 99.5% | 0.88 | 0.95 | - | 6 7 | 0 |
| `equivocate` | 232 | 517 | 622 | 99.5% | 1.19 | 0.96 | - | 6 | 0 |
| `bad-shares` | 218 | 282 | 361 | 99.4% | 0.89 | 0.99 | 6 7 | - | 0 |
| `bad-dealing`, with recovery | 212 | 352 | 678 | 99.6% | 1.99 | 1.07 | 6 | - | 0 |
| `slow-fence` | 227 | 416 | 617 | 99.5% | 1.18 | 1.03 | - | - | 0 |
| `forge-referral` | 211 | 257 | 316 | 99.4% | 0.84 | 1.02 | - | - | 0 |
| `replay` | 213 | 251 | 288 | 99.5% | 0.84 | 1.05 | - | - | 0 |
| `false-ack` | 216 | 276 | 423 | 99.5% | 0.90 | 0.99 | - | - | 0 |
| `bad-chunks`, with recovery | 210 | 300 | 405 | 99.5% | 0.96 | 1.07 | 6 7 | - | 0 |
| `flood` | 297 | 539 | 744 | 99.4% | 1.87 | 1.53 | 6 7 | 6 7 | 0 |
| `withhold,flood` | 245 | 1,272 | 1,699 | 99.2% | 1.22 | 1.43 | 6 7 | 6 7 | 0 |
| `withhold,slow-fence` | 227 | 968 | 1,289 | 99.3% | 1.17 | 0.91 | - | 6 7 | 0 |

- Every update was saved, and none took 2 s. Throughput was over 99% in every row.
- Slow leaders were both put out, and the p99 after 30 s was 0.96 times the clean one (target: 1.25).
- Bad shares cost 0.99 times the CPU and 0.95 times the p99 (target: 1.15), and both sites were named.
- `flood` is the one attack that never stops costing: half as much CPU again, on cores that the flooders share.
- With `bad-dealing` the p99 of the last 10 s was twice the clean one. Only site 6 was named, and against
  `equivocate` only site 6 was put out. Neither was looked into.

### 3,000 updates a second

    experiments/update-speed/run attacks-3000 results.jsonl --more "--size 20000 --seconds 12"

One run each, two at a time, each on 16 cores of a quiet 32-core virtual machine, at commit `3cb9fa5`. The runs are
short, so their p99 is that of the time before anyone is put out, and the last update's latency takes 2.6% off even
the clean throughput.

| | p50, ms | p99, ms | Max, ms | Throughput | CPU, to clean | Named | Not leading |
|---|--:|--:|--:|--:|--:|--:|--:|
| clean | 305 | 452 | 529 | 97.4% | 1.00 | - | - |
| clean, with recovery | 312 | 651 | 761 | 97.4% | 1.01 | - | - |
| `silent` | 312 | 446 | 486 | 96.9% | 0.99 | - | 6 7 |
| `slow-leader` | 328 | 1,715 | 1,945 | 97.0% | 1.00 | - | 6 7 |
| `withhold` | 403 | 1,718 | 1,909 | 96.7% | 0.97 | - | 6 7 |
| `censor` | 322 | 955 | 1,148 | 97.6% | 0.98 | - | 6 7 |
| `equivocate` | 354 | 805 | 1,006 | 95.7% | 0.98 | - | - |
| `bad-shares` | 312 | 512 | 630 | 96.7% | 1.00 | 6 7 | - |
| `bad-dealing`, with recovery | 300 | 450 | 594 | 97.6% | 1.01 | 6 | - |
| `slow-fence` | 336 | 634 | 725 | 97.2% | 1.01 | - | - |
| `forge-referral` | 276 | 375 | 433 | 97.6% | 1.00 | - | - |
| `replay` | 279 | 394 | 459 | 97.9% | 1.01 | - | - |
| `false-ack` | 281 | 405 | 534 | 97.8% | 1.00 | - | - |
| `bad-chunks`, with recovery | 276 | 427 | 527 | 98.1% | 1.02 | 6 7 | - |
| `flood` | 652 | 1,251 | 1,469 | 95.8% | 1.05 | - | - |
| `withhold,flood` | 428 | 2,370 | **2,617** | 96.5% | 1.05 | - | 6 7 |
| `withhold,slow-fence` | 297 | 1,319 | 1,450 | 97.7% | 0.94 | - | 6 7 |

- All 36,000 updates of every run were saved, and no answer was wrong or stale. Throughput was at least 98% of the
  clean run's. As a share of the rate offered, six rows are below the target of 97%.
- **`withhold,flood` broke the 2 s**, and `slow-leader` and `withhold` came within 5% of it. The flooders share those
  16 cores with their victims. An earlier run of `withhold,flood` alone on all 32 cores, at `63ed33a`, had a
  maximum of 1,497 ms, against a clean one of 400.

### Strangers

    experiments/update-speed/run strangers results.jsonl --more "--size 20000 --seconds 10"

As the last, at 300 updates a second. Every replica is attacked.

| At each replica | p50, ms | p99, ms | Max, ms | Cores a replica | Peak MiB |
|---|--:|--:|--:|--:|--:|
| nothing | 203 | 234 | 260 | 0.44 | 296 |
| 20,000 badly signed updates a second by UDP, and 200 connections full of them | 219 | 269 | 340 | 1.51 | 382 |
| 1,000 new idle connections a second | 202 | 245 | 293 | 0.56 | 300 |
