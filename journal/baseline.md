# The baseline

Commit `6dc04666ef57dedba156c22812f32ed13e31d18d` is the first whole version. Later versions are
measured against it.

Its target: with 1 million delegations, 300 updates a second are saved with a p99 under 500 ms on one
machine, also with two replicas dead. **Every run met it.**

| Load | p99 to save, median of three runs | Range |
|---|--:|--:|
| A: seven replicas | 191 ms | 169 to 214 ms |
| B: two of them dead | 300 ms | 249 to 333 ms |
| C: seven, each asked 120,000 queries a second | 283 ms | 253 to 335 ms |
| D: seven, 25 ms apart one way, 100,000 delegations | 257 ms | 256 to 266 ms |

A and B are the target's two cases. With two dead, the worst registrar's own p99 was over 500 ms in two
runs of three (562 and 509 ms), and the slowest update took 649 ms.

## How it was measured

On a quiet 32-core virtual machine (AMD EPYC, 125 GiB, ext4 on a virtual disk, Linux 6.18, Rust 1.95.0).
It ran nothing else, but its host had other tenants. All sites and the load share its cores and its
disk, and talk over loopback.

```sh
cargo build --release --locked
# A, with S = 1, 3, 5
target/release/septet-lab bench --size 1000000 --seconds 30 --updates 300 --qps 10000 --seed S
# B, with S = 2, 4, 6
target/release/septet-lab bench --size 1000000 --seconds 30 --updates 300 --qps 10000 --seed S --dead 2
# C, with S = 7, 9, 11
target/release/septet-lab bench --size 1000000 --seconds 20 --qps 120000 --seed S
# D, with S = 8, 10, 12
target/release/septet-lab bench --size 100000 --seconds 20 --delay-ms 25 --seed S
```

The runs went in the order of their seeds, with no warm-up, and none is left out. C and D ran on a second
machine of the same kind. The defaults are 300 updates a second, 1,000 queries a second for each live
replica, and two query threads in each.

## Every run

`crates/lab/src/bench/report.rs` defines the figures. In all twelve runs `unsaved`, `refused`,
`missing_updates`, `wrong_answers`, `failed_queries` and `marked_answers` were 0.

| | A, seed 1 | A, seed 3 | A, seed 5 | B, seed 2 | B, seed 4 | B, seed 6 |
|---|--:|--:|--:|--:|--:|--:|
| `saved_p50_ms` | 24.118 | 23.966 | 23.507 | 23.474 | 22.768 | 23.565 |
| `saved_p99_ms` | 191.172 | 213.503 | 169.144 | 333.226 | 300.075 | 248.712 |
| `saved_max_ms` | 388.26 | 427.296 | 459.304 | 648.954 | 589.439 | 398.928 |
| `worst_registrar_p99_ms` | 363.485 | 292.206 | 349.066 | 562.411 | 509.27 | 383.376 |
| `saved` | 9000 | 9000 | 9000 | 9000 | 9000 | 9000 |
| `updates_per_s` | 299.772 | 299.834 | 299.767 | 299.743 | 299.8 | 299.747 |
| `queries_per_s` | 70000 | 70000 | 70000 | 50000 | 50000 | 50000 |
| `query_p50_ms` | 28.754 | 3.772 | 2.529 | 0.367 | 0.362 | 0.376 |
| `query_p99_ms` | 322.699 | 203.293 | 238.944 | 0.909 | 0.919 | 0.931 |
| `send_lag_p99_ms` | 322.437 | 203.031 | 238.682 | 0.368 | 0.384 | 0.394 |
| `query_loss_percent` | 0 | 0 | 0 | 0 | 0 | 0 |
| `checked_answers` | 47438 | 47636 | 47565 | 44945 | 45058 | 45056 |
| `stale_answers` | 11 | 12 | 7 | 0 | 0 | 1 |
| `answers_per_cpu_s` | 10046 | 10271 | 10468 | 11242 | 11606 | 10986 |
| `replica_cpu_s` | 209.04 | 204.46 | 200.62 | 133.43 | 129.24 | 136.54 |
| `load_cpu_s` | 37.81 | 37.57 | 36.96 | 30.11 | 30.02 | 30.58 |
| `peak_rss_mb` | 734.98 | 732.227 | 743.23 | 739.258 | 735.59 | 740.957 |
| `disk_mb` | 309.012 | 309.203 | 309.227 | 551.727 | 551.039 | 534.531 |
| `setup_s` | 51.648 | 45.003 | 44.103 | 46.018 | 43.528 | 44.968 |

| | C, seed 7 | C, seed 9 | C, seed 11 | D, seed 8 | D, seed 10 | D, seed 12 |
|---|--:|--:|--:|--:|--:|--:|
| `saved_p50_ms` | 38.564 | 36.568 | 37.75 | 225.502 | 226.444 | 226.843 |
| `saved_p99_ms` | 253.059 | 282.721 | 335.144 | 266.107 | 256.384 | 257.19 |
| `saved_max_ms` | 405.984 | 461.444 | 461.512 | 354.123 | 281.464 | 290.291 |
| `worst_registrar_p99_ms` | 370.698 | 426.94 | 425.717 | 319.687 | 270.724 | 275.35 |
| `saved` | 6000 | 6000 | 6000 | 6000 | 6000 | 6000 |
| `updates_per_s` | 299.563 | 299.531 | 299.781 | 296.966 | 296.792 | 296.647 |
| `queries_per_s` | 834282.45 | 839859.15 | 837553.9 | 7000 | 7000 | 7000 |
| `query_p50_ms` | 11.739 | 3.639 | 8.335 | 0.153 | 0.169 | 0.179 |
| `query_p99_ms` | 173.933 | 144.572 | 157.68 | 1.136 | 1.072 | 1.227 |
| `send_lag_p99_ms` | 95.355 | 124.125 | 108.986 | 0.669 | 0.599 | 0.731 |
| `query_loss_percent` | 0.681 | 0.017 | 0.291 | 0 | 0 | 0 |
| `checked_answers` | 38741 | 38971 | 38714 | 21145 | 21202 | 21173 |
| `stale_answers` | 137 | 178 | 141 | 0 | 0 | 0 |
| `answers_per_cpu_s` | 62033 | 62974 | 62460 | 2606 | 2483 | 2424 |
| `replica_cpu_s` | 268.98 | 266.73 | 268.19 | 53.72 | 56.39 | 57.75 |
| `load_cpu_s` | 177.53 | 180.05 | 178.19 | 11.88 | 12.15 | 12.5 |
| `peak_rss_mb` | 714.75 | 733.988 | 714.691 | 207.211 | 206.465 | 204.453 |
| `disk_mb` | 307.016 | 307.559 | 307.277 | 34.34 | 34.375 | 34.445 |
| `setup_s` | 48.007 | 45.632 | 45.781 | 6.741 | 6.681 | 6.949 |

## Reading them

- **Stale answers are expected.** This commit has no leases, so a replica that is behind may answer
  without an update that three others have acknowledged.
- **A's query latency measures the load generator.** Its `send_lag_p99_ms` is within 0.3 ms of its
  `query_p99_ms`: the queries left late. The benchmark gives one thread up to 70,000 queries a second, and A
  asks exactly that. At B's 50,000 the thread kept up, and the p99 was under 1 ms.
- **C is not a measure of capacity.** Each of its twelve sending threads has 70,000 a second too, and they
  ran late. The cores also waited for the host, 64 to 89 s in all in each run (67 s in seed 1, at most 17 s in the
  others). C shows that updates stay within the target under about 840,000 queries a second, of which
  0.02 to 0.68% got no answer in time.
- **With two dead, the largest site's folder was bigger**: 535 to 552 MiB, against 309. These runs do not
  show why, and are too short to show whether it keeps growing.

## Found just after

A replica that woke from a pause could wait for ever for a block that its peers had pruned. It voted on, but
signed nothing. The fault tests found that minutes after this commit, and `10da6c1` fixes it.
