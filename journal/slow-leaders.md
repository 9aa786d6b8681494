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

Three runs of 50 s at commit `f29949c`, four at a time on a 32-core virtual machine (Xeon), each pinned to 8 cores of its own.
They shared one disk, and for three minutes a build at idle priority ran beside them. The cores waited 7 s in all for their host.

| | p50, ms | p99, ms | Max, ms | Throughput | p99 after 30 s, to clean | CPU, to clean | Named | Not leading | Wrong or stale |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| clean | 209 / 208 / 213 | 251 / 258 / 260 | 329 / 330 / 316 | 99.6% / 99.6% / 99.5% | 0.98 / 1.00 / 1.02 | 1.03 / 1.00 / 1.00 | - | - | 0 |
| clean, with recovery | 209 / 208 / 212 | 282 / 289 / 284 | 378 / 400 / 391 | 99.6% | 1.15 / 1.17 / 1.13 | 1.03 / 1.02 / 0.97 | - | - | 0 |
| `silent` | 211 / 212 / 220 | 279 / 274 / 288 | 328 / 333 / 335 | 99.6% / 99.6% / 99.5% | 1.04 / 0.98 / 1.01 | 0.92 / 0.95 / 0.89 | - | 6 7 | 0 |
| `slow-leader` | 211 / 212 / 215 | 624 / 635 / 559 | 864 / 864 / 861 | 99.6% / 99.5% / 99.5% | 1.05 / 0.99 / 0.97 | 1.03 / 1.05 / 0.99 | - | 6 7 | 0 |
| `withhold` | 211 / 211 / 212 | 937 / 915 / 626 | 1,213 / 1,166 / 1,000 | 99.6% | 0.98 / 0.94 / 0.95 | 0.94 / 0.95 / 0.96 | - | 6 7 | 0 |
| `revoke` | 207 / 207 / 209 | 317 / 301 / 318 | 428 / 360 / 398 | 99.6% | 0.97 / 0.91 / 0.93 | 0.96 / 0.97 / 0.98 | - | 6 7 | 0 |
| `censor` | 208 / 208 / 214 | 384 / 358 / 456 | 603 / 582 / 681 | 99.6% | 0.96 / 0.97 / 1.62 | 0.94 / 0.97 / 0.92 | - | 6 7 | 0 |
| `equivocate` | 229 / 223 / 231 | 490 / 462 / 495 | 631 / 583 / 740 | 99.6% / 99.7% / 99.6% | 1.37 / 1.32 / 2.10 | 1.10 / 1.01 / 0.99 | - | 6 | 0 |
| `bad-shares` | 211 / 215 / 209 | 253 / 263 / 245 | 341 / 327 / 267 | 99.6% | 1.03 / 1.06 / 0.94 | 1.03 / 0.97 / 1.02 | 6 7 | - | 0 |
| `bad-dealing`, with recovery | 207 / 212 / 208 | 291 / 298 / 258 | 383 / 402 / 374 | 99.6% | 1.19 / 1.21 / 0.98 | 1.00 / 1.00 / 1.07 | 6 7 | - | 0 |
| `slow-fence` | 229 / 224 / 226 | 399 / 390 / 390 | 622 / 620 / 622 | 99.5% / 99.6% / 99.6% | 1.37 / 1.31 / 1.39 | 0.97 / 0.99 / 0.94 | - | - | 0 |
| `forge-referral` | 209 / 207 / 215 | 248 / 246 / 263 | 299 / 294 / 319 | 99.6% | 0.94 / 0.95 / 1.05 | 0.99 / 0.98 / 1.04 | - | - | 0 |
| `replay` | 209 / 213 / 207 | 246 / 256 / 241 | 285 / 322 / 275 | 99.6% / 99.6% / 99.7% | 0.94 / 0.98 / 0.92 | 1.01 / 1.01 / 1.02 | - | - | 0 |
| `false-ack` | 215 / 218 / 213 | 266 / 271 / 264 | 308 / 308 / 281 | 99.6% | 1.02 / 1.04 / 1.00 | 0.97 / 0.91 / 0.97 | - | - | 0 |
| `bad-chunks`, with recovery | 210 / 214 / 208 | 270 / 290 / 272 | 374 / 389 / 360 | 99.6% / 99.6% / 99.5% | 1.04 / 1.16 / 1.00 | 1.07 / 1.02 / 1.01 | 6 7 | - | 0 |
| `flood` | 218 / 225 / 214 | 478 / 468 / 562 | 718 / 684 / 935 | 99.6% / 99.5% / 99.6% | 1.02 / 1.19 / 0.97 | 1.11 / 1.08 / 1.03 | 6 7 | 6 7 | 0 |
| `withhold,flood` | 219 / 223 / 216 | 1,014 / 1,023 / 796 | 1,530 / 1,460 / 1,259 | 99.5% / 99.6% / 99.5% | 1.02 / 2.12 / 1.00 | 1.12 / 1.04 / 1.12 | 6 7 | 6 7 | 0 |
| `withhold,slow-fence` | 229 / 240 / 230 | 654 / 1,035 / 1,086 | 833 / 1,500 / 1,416 | 99.5% / 99.6% / 99.6% | 1.34 / 1.74 / 1.34 | 1.02 / 0.95 / 1.02 | - | 6 7 | 0 |

- Every update was saved, and none took 2 s. Throughput was 99.5% or more (target: 97%).
- Slow leaders were both put out, and the p99 after 30 s was 0.97 to 1.05 times a clean run's (target: 1.25 times).
- Bad shares cost no more CPU, and both sites were named. Their p99 is at most 1.02 times a clean run's (target: 1.15 times).
- Two attacks go on costing a third more: `slow-fence`, and `equivocate`, against which only site 6 is put out
  ([burnt-turns.md](burnt-turns.md) says why). The p99 after 30 s was also 1.6 to 2.1 times a clean run's in one run each
  of `censor`, `equivocate` and the two pairs. We did not look into those.
- The first run of `withhold,flood` had 27 marked answers. No other had any.

Earlier, at `97828c6`, each run was alone on a virtual machine of 8 cores whose host was busy. Every update was saved. The clean p99 was
264 to 398 ms, and the slowest update took 1,667 ms, under `withhold,flood`. Before the changes of [burnt-turns.md](burnt-turns.md)
and [the links' budgets](link-budgets.md), `flood` cost half as much CPU again, for good.

### 3,000 updates a second

    experiments/update-speed/run attacks-3000 results.jsonl --more "--size 20000 --seconds 35"

One run of 35 s each at commit `f29949c`, alone on a virtual machine of 32 cores (AMD EPYC). "Steal" is how long the
machine's cores waited for their host, in all, during a run and its setting up, some 64 s.

| | p50, ms | p99, ms | Max, ms | Throughput | p99 after 30 s, ms | Cores a replica | Named | Not leading | Steal, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| clean | 256 | 310 | 346 | 99.3% | 325 | 2.19 | - | - | 33 |
| clean, with recovery | 256 | 341 | 464 | 99.3% | 377 | 2.08 | - | - | 38 |
| `silent` | 268 | 363 | 411 | 99.3% | 329 | 1.94 | - | 6 7 | 44 |
| `slow-leader` | 266 | 929 | 1,082 | 99.3% | 341 | 2.03 | - | 6 7 | 62 |
| `withhold` | 267 | 1,116 | 1,484 | 99.3% | 365 | 1.98 | - | 6 7 | 62 |
| `revoke` | 245 | 351 | 449 | 99.4% | 292 | 1.94 | - | 6 7 | 1 |
| `censor` | 252 | 625 | 834 | 99.4% | 294 | 2.05 | - | 6 7 | 9 |
| `equivocate` | 300 | 522 | 670 | 99.0% | 483 | 1.89 | - | 6 | 154 |
| `bad-shares` | 257 | 306 | 336 | 99.3% | 301 | 2.00 | 6 7 | - | 40 |
| `bad-dealing`, with recovery | 246 | 310 | 461 | 99.4% | 388 | 1.99 | 6 7 | - | 5 |
| `slow-fence` | 280 | 549 | 719 | 99.4% | 378 | 2.07 | - | - | 89 |
| `forge-referral` | 266 | 339 | 372 | 99.3% | 356 | 2.06 | - | - | 87 |
| `replay` | 256 | 355 | 442 | 99.3% | 301 | 2.08 | - | - | 39 |
| `false-ack` | 254 | 322 | 376 | 99.4% | 321 | 1.90 | - | - | 13 |
| `bad-chunks`, with recovery | 251 | 325 | 453 | 99.4% | 376 | 2.00 | 6 7 | - | 24 |
| `flood` | 261 | 844 | 1,234 | 99.3% | 372 | 1.96 | 6 7 | 6 7 | 29 |
| `withhold,flood` | 262 | 1,060 | 1,323 | 99.3% | 316 | 1.97 | 6 7 | 6 7 | 37 |
| `withhold,slow-fence` | 265 | 1,329 | 1,588 | 99.3% | 376 | 1.85 | - | 6 7 | 1 |

Every update was saved, none took 2 s, and throughput was 99% or more. No answer was wrong, stale or marked.
The p99 after 30 s is of only 5 s.

#### Earlier runs

No answer was wrong or stale in any, and no saved update was missing.

- **At `cb05c7b`**, the same on a host with 63 to 318 s of steal a run. Every update was saved, the slowest in 1,717 ms. The clean p99 was
  754 ms. `withhold` had 315 marked answers and `equivocate` 161, whose cause was not looked into. Against `revoke` and `flood`
  only one site was out of leading at the end, and against `equivocate` none.
- **On 16 cores**, at `97828c6`, two runs of 50 s at a time: **twelve rows of eighteen broke the 2 s, the clean ones among them,
  and five missed the 97%.** In four (both clean ones and both pairs) 4,575 to 16,464 of 150,000 updates were given up. Of the other rows
  `slow-leader` was the worst, at 8,587 ms. Fifteen had marked answers, up to 5,981. An honest replica
  got 1.56 to 1.65 cores, where it takes 2.0 if it can, and the p99 after 30 s was above that of the whole run. So 16 cores do not
  carry that load for 50 s, whatever the attack. This was not run again.
- **At `542f5d9`**, on 32 cores for 50 s, the slowest update took 330 ms in a clean run, 1,011 under `slow-leader` and 1,242 under `withhold,flood`.
- **At `3cb9fa5`**, runs of only 12 s on 16 cores saved every update. The clean p99 was 452 ms. The slowest update took **2,617 ms** under
  `withhold,flood`, 1,945 under `slow-leader` and 1,909 under `withhold`, which led to [burnt-turns.md](burnt-turns.md).

### Strangers

    experiments/update-speed/run strangers results.jsonl --more "--size 20000 --seconds 10"

One run each of `97828c6`, on all 32 cores, at 300 updates a second. Every replica is attacked.

| At each replica | p50, ms | p99, ms | Max, ms | Cores a replica | Peak MiB |
|---|--:|--:|--:|--:|--:|
| nothing | 199 | 229 | 233 | 0.47 | 240 |
| 20,000 badly signed updates a second by UDP, and 200 connections full of them | 206 | 244 | 260 | 2.08 | 250 |
| 1,000 new idle connections a second | 202 | 232 | 236 | 0.66 | 226 |

## Between continents, censors keep their turns

On `deploy/world.csv`, `3=equivocate` and `7=censor,slow-leader` were not benched in three minutes. A leader is blamed only for leaving out an update that it was told of
three longest delays ago, which is 542 ms there. Behind an honest leader no update has waited so long. And a view that uses up its timeout is within half of the median, once distance is allowed for.

[Tried](../experiments/inclusion-grace/by-distance.patch): the round trip between that voter and that leader, and 75 ms. These are from `septet-lab sim --measure --updates 100 --receipts --seconds 40` on that table.
The two builds also differed by a few unrelated commits.

| | As it is: p99, ms | Benched | By distance: p99, ms | Benched |
|---|--:|---|--:|---|
| `2=censor`, `4=censor` | 1,059 | none | 975 | 2 |
| `3=equivocate`, `7=censor,slow-leader` | 830 | none | 834 | 7, at the very end |
| `1=frame`, `4=frame` | 689 | none | 688 | none |
| No attack, 1% loss, three seeds | 1,518, 1,562, 1,490 | one honest site | 1,625, 1,401, 1,605 | five |

It catches half of the censors, gains little by that, and benches honest leaders on lossy links. So it was left out.
