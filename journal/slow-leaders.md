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

The first table is from before [burnt-turns.md](burnt-turns.md) and [link-budgets.md](link-budgets.md), which take up
what it shows.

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

    experiments/update-speed/run attacks-3000 results.jsonl --more "--size 20000"

One run of 50 s each, on 32-core virtual machines (AMD EPYC). "Steal" is how long the machine's cores waited for their
host, in all. No answer was wrong or stale in either table, and no saved update was missing.

**Two at a time, each on 16 cores,** at commit `97828c6`. Each two rows ran together, and share their steal.

| | p50, ms | p99, ms | Max, ms | Throughput | Given up, of 150,000 | Marked answers | Named | Not leading | Steal, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| clean | 2,352 | unsaved | **unsaved** | 83.0% | 10,796 | 3,337 | - | - | 193 |
| clean, with recovery | 3,460 | unsaved | **unsaved** | 77.5% | 16,464 | 5,981 | - | - | |
| `silent` | 739 | 1,588 | 1,950 | 99.3% | 0 | 553 | - | 6 7 | 53 |
| `slow-leader` | 1,224 | 7,972 | **8,587** | 94.6% | 0 | 3,646 | - | 6 7 | |
| `withhold` | 806 | 4,152 | **4,751** | 97.7% | 0 | 340 | - | 6 7 | 17 |
| `revoke` | 632 | 1,605 | **2,118** | 98.5% | 0 | 1,339 | - | 6 7 | |
| `censor` | 545 | 1,522 | 1,920 | 98.8% | 0 | 862 | - | 6 7 | 16 |
| `equivocate` | 712 | 3,384 | **3,892** | 98.1% | 0 | 972 | - | 6 | |
| `bad-shares` | 845 | 2,977 | **3,789** | 98.0% | 0 | 429 | 6 7 | - | 11 |
| `bad-dealing`, with recovery | 762 | 1,784 | **2,461** | 98.7% | 0 | 794 | 6 7 | - | |
| `slow-fence` | 434 | 650 | 806 | 99.3% | 0 | 0 | - | - | 3 |
| `forge-referral` | 430 | 817 | 1,149 | 99.2% | 0 | 0 | - | - | |
| `replay` | 515 | 1,017 | 1,309 | 99.3% | 0 | 1,148 | - | - | 8 |
| `false-ack` | 460 | 812 | 1,040 | 99.4% | 0 | 0 | - | 6 | |
| `bad-chunks`, with recovery | 601 | 1,979 | **2,542** | 98.8% | 0 | 1,659 | 6 7 | - | 6 |
| `flood` | 549 | 2,089 | **2,604** | 99.5% | 0 | 142 | 6 7 | 6 7 | |
| `withhold,flood` | 1,329 | unsaved | **unsaved** | 84.4% | 13,303 | 2,232 | 6 7 | 6 7 | 47 |
| `withhold,slow-fence` | 1,121 | unsaved | **unsaved** | 81.2% | 4,575 | 1,425 | - | 6 7 | |

**Twelve rows of eighteen broke the 2 s, the clean ones among them, and five missed the 97%.** These 16 cores do not
carry that load for 50 s. In every row an honest replica got 1.56 to 1.65 cores, where it takes 2.0 if it can, and
the p99 after 30 s was above that of the whole run. So the table says more about a cluster that is short of CPU than
about any attack.

**Alone on all 32 cores,** at `542f5d9`. Only these three were run: the clean one, and two of the worst above.

| | p50, ms | p99, ms | Max, ms | Throughput | p99 after 30 s, to clean | Cores a replica | Named | Not leading | Steal, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| clean | 245 | 291 | 330 | 99.5% | 1.00 | 2.03 | - | - | 3 |
| `slow-leader` | 251 | 749 | 1,011 | 99.6% | 1.02 | 2.11 | - | 6 7 | 4 |
| `withhold,flood` | 255 | 935 | 1,242 | 99.6% | 1.07 | 1.99 | 6 7 | 6 7 | 3 |

These meet the targets. Every update was saved, and no answer was marked.

Earlier, at `3cb9fa5`, runs of only 12 s on 16 cores each saved every update. The clean p99 was 452 ms. The slowest update
took 2,617 ms under `withhold,flood`, 1,945 under `slow-leader` and 1,909 under `withhold`, which led to
[burnt-turns.md](burnt-turns.md).

### Strangers

    experiments/update-speed/run strangers results.jsonl --more "--size 20000 --seconds 10"

One run each of `97828c6`, on all 32 cores, at 300 updates a second. Every replica is attacked.

| At each replica | p50, ms | p99, ms | Max, ms | Cores a replica | Peak MiB |
|---|--:|--:|--:|--:|--:|
| nothing | 199 | 229 | 233 | 0.47 | 240 |
| 20,000 badly signed updates a second by UDP, and 200 connections full of them | 206 | 244 | 260 | 2.08 | 250 |
| 1,000 new idle connections a second | 202 | 232 | 236 | 0.66 | 226 |
