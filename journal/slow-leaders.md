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

Sites 6 and 7 are hostile from the first moment of the load, with 25 ms between sites. `bad-dealing` and
`bad-chunks` have nothing to attack unless replicas are being replaced, so there one is every 10 s. Throughput is
the updates saved over the time until the last was, as a share of the rate offered: a clean run's is below 100% by
its last update's latency. CPU is that of a whole honest replica; signing is not metered apart. "Named" is for
proven lies, and "Not leading" is as of the end.

### 300 updates a second

    experiments/update-speed/run attacks results.jsonl --more "--size 20000" --runs 3

Three runs of 50 s at commit `97828c6`, each alone on a virtual machine of 8 cores. Their hosts were busy, and the clean runs drew
the worst of it: on a quiet one their p99 is 230 to 240 ms. So the ratios flatter the attacks by up to a third.

| | p50, ms | p99, ms | Max, ms | Throughput | p99 after 30 s, to clean | CPU, to clean | Named | Not leading | Wrong or stale |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| clean | 254 / 229 / 215 | 398 / 327 / 264 | 468 / 414 / 293 | 99.5% / 99.6% / 99.6% | 1.07 / 1.00 / 0.81 | 1.00 / 1.00 / 1.01 | - | - | 0 |
| clean, with recovery | 236 / 211 / 208 | 350 / 292 / 264 | 479 / 388 / 362 | 99.5% / 99.6% / 99.6% | 1.25 / 0.94 / 0.89 | 1.02 / 1.01 / 0.95 | - | - | 0 |
| `silent` | 214 / 216 / 223 | 285 / 290 / 513 | 373 / 338 / 605 | 99.6% | 0.88 / 0.97 / 1.62 | 0.90 / 0.91 / 0.91 | - | 6 7 | 0 |
| `slow-leader` | 202 / 217 / 206 | 602 / 656 / 631 | 836 / 879 / 855 | 99.6% | 0.75 / 0.78 / 0.78 | 0.80 / 0.95 / 0.89 | - | 6 7 | 0 |
| `withhold` | 205 / 213 / 211 | 914 / 956 / 937 | 1,159 / 1,262 / 1,186 | 99.6% | 0.78 / 0.80 / 0.78 | 0.82 / 0.97 / 0.91 | - | 6 7 | 0 |
| `revoke` | 229 / 213 / 219 | 384 / 308 / 331 | 502 / 389 / 388 | 99.5% / 99.6% / 99.6% | 0.93 / 0.85 / 0.82 | 1.04 / 1.01 / 1.05 | - | 6 7 | 0 |
| `censor` | 223 / 221 / 213 | 403 / 449 / 626 | 591 / 619 / 899 | 99.7% / 99.6% / 99.6% | 0.90 / 1.09 / 0.82 | 0.96 / 0.94 / 0.89 | - | 6 7 | 0 |
| `equivocate` | 233 / 226 / 228 | 488 / 429 / 476 | 570 / 626 / 583 | 99.6% / 99.6% / 99.4% | 1.14 / 1.16 / 1.31 | 1.03 / 0.97 / 1.01 | - | 6 | 0 |
| `bad-shares` | 221 / 215 / 226 | 281 / 285 / 314 | 368 / 352 / 352 | 99.6% | 0.90 / 0.99 / 1.03 | 1.00 / 0.99 / 0.98 | 6 7 | - | 0 |
| `bad-dealing`, with recovery | 216 / 211 / 209 | 297 / 265 / 301 | 386 / 381 / 395 | 99.6% | 0.87 / 0.86 / 1.02 | 1.02 / 0.98 / 0.90 | 6 7 | - | 0 |
| `slow-fence` | 218 / 230 / 232 | 389 / 466 / 512 | 625 / 623 / 699 | 99.6% | 1.09 / 1.13 / 1.14 | 0.82 / 0.96 / 0.96 | - | - | 0 |
| `forge-referral` | 201 / 210 / 205 | 234 / 261 / 238 | 245 / 316 / 257 | 99.6% / 99.7% / 99.6% | 0.75 / 0.77 / 0.78 | 0.82 / 1.00 / 0.92 | - | - | 0 |
| `replay` | 226 / 210 / 214 | 335 / 250 / 280 | 377 / 332 / 364 | 99.6% | 1.09 / 0.85 / 0.78 | 1.03 / 1.02 / 1.02 | - | - | 0 |
| `false-ack` | 219 / 216 / 227 | 278 / 282 / 307 | 316 / 344 / 372 | 99.5% / 99.6% / 99.5% | 0.93 / 0.89 / 1.03 | 0.95 / 0.88 / 0.94 | - | - | 0 |
| `bad-chunks`, with recovery | 213 / 216 / 224 | 293 / 307 / 315 | 370 / 381 / 443 | 99.6% / 99.3% / 99.5% | 0.99 / 1.05 / 1.05 | 1.02 / 1.05 / 1.04 | 6 7 | - | 0 |
| `flood` | 243 / 222 / 231 | 630 / 480 / 573 | 894 / 681 / 830 | 99.5% / 99.6% / 99.6% | 1.28 / 1.11 / 0.89 | 1.03 / 1.03 / 0.97 | 6 7 | 6 7 | 0 |
| `withhold,flood` | 218 / 221 / 213 | 1,296 / 1,207 / 1,111 | 1,613 / 1,667 / 1,492 | 99.6% | 0.81 / 0.88 / 0.86 | 1.00 / 1.04 / 0.95 | 6 7 | 6 7 | 0 |
| `withhold,slow-fence` | 234 / 233 / 231 | 1,179 / 1,091 / 1,094 | 1,437 / 1,425 / 1,388 | 99.5% / 99.6% / 99.6% | 1.36 / 1.12 / 1.15 | 0.82 / 0.95 / 0.90 | - | 6 7 | 0 |

- Every update was saved, and none took 2 s. Throughput was over 99% in every run.
- Slow leaders were both put out, and the p99 after 30 s was 232 to 241 ms: that of a quiet clean run (target: 1.25 times).
- Bad shares cost no more CPU, and both sites were named. Their p99 of 281 to 314 ms is within the clean runs' range (target: 1.15 times).
- Against `equivocate` only site 6 is put out: [burnt-turns.md](burnt-turns.md) says why.
- Before that page's changes and [the links' budgets](link-budgets.md), `flood` cost half as much CPU again, for good.

### 3,000 updates a second

    experiments/update-speed/run attacks-3000 results.jsonl --more "--size 20000 --seconds 35"

One run of 35 s each at commit `cb05c7b`, alone on a virtual machine of 32 cores (AMD EPYC) whose host was busy. "Steal"
is how long the machine's cores waited for their host, in all, during a run and its setting up, some 72 s.

| | p50, ms | p99, ms | Max, ms | Throughput | p99 after 30 s, ms | Cores a replica | Marked answers | Named | Not leading | Steal, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| clean | 418 | 754 | 1,040 | 99.1% | 718 | 2.19 | 0 | - | - | 318 |
| clean, with recovery | 354 | 684 | 871 | 99.1% | 700 | 2.25 | 0 | - | - | 222 |
| `silent` | 344 | 631 | 852 | 99.1% | 618 | 2.21 | 0 | - | 6 7 | 185 |
| `slow-leader` | 333 | 883 | 1,146 | 99.3% | 410 | 2.27 | 0 | - | 6 7 | 153 |
| `withhold` | 312 | 1,352 | 1,717 | 99.2% | 406 | 2.25 | **315** | - | 6 7 | 124 |
| `revoke` | 311 | 449 | 559 | 99.2% | 437 | 2.29 | 0 | - | 7 | 128 |
| `censor` | 306 | 637 | 863 | 99.3% | 384 | 2.25 | 0 | - | 6 7 | 130 |
| `equivocate` | 367 | 640 | 837 | 99.2% | 672 | 2.22 | **161** | - | - | 163 |
| `bad-shares` | 340 | 641 | 790 | 99.1% | 647 | 2.24 | 0 | 6 7 | - | 182 |
| `bad-dealing`, with recovery | 330 | 562 | 762 | 99.1% | 482 | 2.28 | 0 | 6 7 | - | 173 |
| `slow-fence` | 346 | 629 | 775 | 99.0% | 615 | 2.29 | 0 | - | - | 162 |
| `forge-referral` | 289 | 383 | 430 | 99.3% | 367 | 2.33 | 0 | - | - | 78 |
| `replay` | 283 | 377 | 477 | 99.3% | 363 | 2.33 | 0 | - | - | 63 |
| `false-ack` | 290 | 372 | 421 | 99.3% | 386 | 2.24 | 0 | - | - | 81 |
| `bad-chunks`, with recovery | 296 | 429 | 570 | 99.3% | 451 | 2.28 | 0 | 6 7 | - | 103 |
| `flood` | 327 | 597 | 793 | 99.4% | 412 | 2.25 | 0 | 6 7 | 7 | 134 |
| `withhold,flood` | 307 | 1,052 | 1,513 | 99.2% | 802 | 2.28 | 0 | 6 7 | 6 7 | 82 |
| `withhold,slow-fence` | 363 | 1,217 | 1,588 | 99.0% | 515 | 2.21 | 0 | - | 6 7 | 172 |

- Every update was saved, none took 2 s, and throughput was 99% or more. No answer was wrong or stale.
- The clean runs drew the most steal, so this table gives no fair ratio to a clean run. The p99 after 30 s is of only 5 s.
- Two runs had marked answers. Their cause was not looked into.
- Against `revoke` and `flood` only one site was out of leading at the end, and against `equivocate` none.

#### Earlier runs

    experiments/update-speed/run attacks-3000 results.jsonl --more "--size 20000"

One run of 50 s each, on 32-core virtual machines (AMD EPYC).
No answer was wrong or stale in either table, and no saved update was missing.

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
