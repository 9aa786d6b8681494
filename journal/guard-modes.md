# The guard: `fresh` against `nearest`

A proof shows what some version held. It does not show that no later update was saved, and a hostile
replica can replay one. `nearest` bounds that by the seal's age. `fresh` rules it out by asking f+1
sites. The question was what that costs, and so which should be the default.

## The rule for `fresh`

"The same leaves from three sites" is not enough by itself. Under load the sites are seldom at one
version, so their serials differ, and a name that changes in every version would never be answered.
The options:

- **Ask again until three match.** It need not end.
- **Take the newest of three proofs.** That is never too old, since one of the three is honest. But a
  liar may hold a genuine seal before any honest site has exposed it. Passing that on raises the
  guard's floor, so that every later query waits for the honest sites, and a second guard could then
  show a lower serial.
- **Bound the proof from both sides** (chosen; `guard/inquiry.rs`). f+1 sites must have read the same
  leaves or a version no later, and f+1 must have read the same leaves or exposed that version. Equal
  digests meet both at once. Otherwise a witness that is ahead is asked for its proof, and one that is
  behind is asked to speak again when it has caught up. Where the answer shows a serial, only heights
  count for the second bound, and heights heard in replies to other queries count too.

So in `fresh` no liar can raise the floor through an unmarked answer. In `nearest` one can, and the
honest sites' replies then wait until they have exposed that version.

Pinning TLS to the roster at the handshake would have meant a gap or a reconnection at each change.
The handshake takes any key instead, and each reply is judged with it against the roster of the
moment. That also lets a guard start from the zone key alone.

## Measurements

    septet-lab bench --size 20000 --seconds 8 --resolvers 200 --checks 500 --guard MODE [...]

Seven sites, 300 updates a second, and a guard with four threads that gets 7,000 queries a second,
some for names that are changing. The 32-core machine was shared and overloaded, with a load average
from 70 to 140. **The latencies are mostly the scheduler's**: the last column is how late the load
itself sent its queries. Every run is listed. None had a wrong, stale or marked answer.

| Between sites | Guard to sites | Through | Median, ms | p99, ms | Load's own p99 lag, ms |
|---|---|---|---|---|---|
| 0 | | no guard | 0.24, 0.22 | 1.9, 1.5 | 0.8, 0.6 |
| 0 | 0 | `fresh` | 3.5, 0.99, 0.99 | 49, 14, 7.5 | 5.1, 2.6, 1.6 |
| 0 | 0 | `nearest` | 0.77, 1.8 | 5.8, 12 | 1.4, 3.5 |
| 25 ms | | no guard | 0.29 | 66 | 4.1 |
| 25 ms | 0 | `fresh` | 5.3, 1.07 | 75, 31 | 6.5, 1.6 |
| 25 ms | 0 | `nearest` | 2.5, 0.68 | 61, 35 | 5.7, 2.4 |
| 25 ms | 25 ms | `fresh` | 51.1 | 120 | 0.8 |
| 25 ms | 25 ms | `nearest` | 51.4 | 118 | 3.1 |

At 50,400 queries a second (`--qps 7200`), with no delays:

| Mode | Answered, a second | The guard's CPU for each | Median, ms | Load's own p99 lag, ms |
|---|---|---|---|---|
| `fresh` | 50,400 and 50,400 | 36 and 37 µs | 20 and 2.4 | 25 and 11 |
| `nearest` | 50,400 and 44,343 | 25 and 28 µs | 47 and 214 | 30 and 540 |

In the last run the machine gave the load no CPU for half a second at a time, and 12% of the queries
were lost.

### Again, on quiet cores

    experiments/update-speed/run guard results.jsonl --more "--seconds 6"

At commit `f29949c`, with no delays. One run each, alone on a quiet 32-core virtual machine (Xeon).
Every query was answered, and none wrong, stale or marked.

| Queries a second | Through | Median, ms | p99, ms | Load's own p99 lag, ms | The guard's cores |
|---|---|---|---|---|---|
| 7,000 | no guard | 0.20 | 0.80 | 0.50 | |
| 7,000 | `fresh` | 0.63 | 2.2 | 0.50 | 0.83 |
| 7,000 | `nearest` | 0.43 | 1.8 | 0.53 | 0.54 |
| 50,400 | no guard | 0.21 | 0.84 | 0.49 | |
| 50,400 | `fresh` | 0.78 | 2.9 | 0.52 | 1.9 |
| 50,400 | `nearest` | 0.77 | 3.0 | 0.59 | 1.6 |

Earlier, at `3cb9fa5` and on 16 cores, `fresh` added 0.4 and 0.7 ms at the median, and took 2.6 cores at 50,400 a second.

## What follows

- 50,000 verified answers a second take 1.9 cores in `fresh`, of the four that were allowed.
- On quiet cores `fresh` adds 0.4 ms at the median, and 0.6 ms at 50,000 a second. The aim was 1 ms.
- With all sites equally far, both modes take one round trip, because the three questions travel
  together. With sites at different distances `fresh` waits for the third nearest. That was not
  measured, and is the one reason to choose `nearest`.

`fresh` is the default: it costs up to about half as much CPU again, and keeps every promise.

## What was wrong at first

A site that had been silent for a second was not asked at all. But honest replicas may all hold their
queries that long, such as when a partition heals, and the guard would then have failed queries at
once that it could have answered a moment later. Silent sites are now asked last.

## Details that the manual leaves out

| File | Holds |
|---|---|
| `.seal` | The newest seal, which `septet status` and other guards share |
| `.floor` | The highest version that the guard has passed on |
| `.exposed` | The highest of those versions that three sites had shown. The guard gives no answer below it |
| `.marked` | The highest version from which a marked answer has come |
| `.boot` | The boot of the machine in which `.floor` was last known to be complete |
| `.lock` | Nothing |

The guard does not start while the disk fails to read one of these files. If you move the file away, the guard forgets what it held.

The guard asks the fastest sites first, and others after twice the usual round trip. A site that is caught lying is asked last for a minute.
