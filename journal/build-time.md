# Building and testing faster

At `9c93cd50` a clean release build took 30 CPU-minutes, and `./test` 24 minutes on 32 cores. The only profile in which the
simulator was usable was `release`, so each edit of the replica cost 7 CPU-minutes for that crate alone.

## The release build

A wrapper around `rustc` and `cc` gave each crate's CPU time. Of 1,910 s on a busy machine, the replica took 420 and the lab 360.
In the replica's object code 3.7 of 12 MB were 11,400 copies of `drop_in_place`: each of 16 codegen units had its own, and the runtime's
`spawn` was compiled for each of 60 tasks, in three ways.

| Change | CPU-seconds |
|---|---|
| One codegen unit, and tasks boxed before they reach the runtime. These two were measured only together | The replica 420 to 191, the lab 360 to 202, the command 95 to 65 |
| No optimization for what commonware depends on and Septet never calls: criterion, OpenTelemetry, reqwest, zstd | zstd 41 to 11. criterion (23), the OpenTelemetry SDK (18) and reqwest (13) to 6 or less each |
| Both | 1,910 to 1,360 |

A few more unused crates, the command line's parser and the regular expressions of `RUST_LOG` were added to that list afterwards.

One unit has a price: a crate is optimized on one core, so on 32 cores the build takes longer on the clock.

Not done: a lower level of optimization for the `septet` crate. An `async fn` is compiled in the crate that polls it, so that would
slow down code of the client and the guard. The replica is still compiled twice, for the system's runtime and the simulator's.

## The quick profile

It has level 1 and incremental compilation for the project's crates, and level 3 for dependencies, since the simulator's time is mostly
cryptography. Its cache reached 6 GB in twenty minutes of work, because each set of features keeps its own.

## The tests

`cargo test` ran one binary after another, on a quarter as many threads as cores. nextest schedules all binaries together, by weight.
The tests in real time add up to about 6,500 s, mostly of waiting. The simulator's need only CPU. So they now run side by side, the latter under
`SCHED_IDLE`, with the lints and the models.

- A search for a planted bug started a seed on each core, even if the first one found the bug. It now gets eight threads.
- nextest runs each test as a process. The planted histories of the promise check shared one recording in a `static`, and now share a folder.
- The promise check and the command's tests both took ports from 6000 up, which did no harm while their binaries ran in turn. The first joint run failed on it, and the check now takes lower ones.

## The outcome

On 32 cores that ran nothing else, one clean `cargo build --release` took 1,209 CPU-seconds at `38449058` and 1,724 at `9c93cd50`. That is 30% less, where a
third was the aim, and it took 301 s on the clock in place of 141. The tests in real time take 505 s. `./test` took 21 minutes from a clean clone on a shared
machine, 8 of them for the build, so the aim of 12 is missed. Smaller crates would win the clock time back. The quick loop was not timed.

With many short tests side by side, up to 70% of all CPU went to ext4's search for free inodes (`recently_deleted`), as wardens made temporary files.

## Sixteen units for the tests, and a quick check

At release 0.2.0 a clean release build took over 7 minutes on 32 cores, most of it with the replica and the lab on one core each, and `./test` took 21.

| Option | Result |
|---|---|
| **A profile `ci` with 16 units, for `./test` only** | After a change to the ledger, the programs and all tests were built in 3 min 17 s, on a machine that was building other things too. The package and the benchmarks keep one unit |
| The `quick` profile for all tests | Not taken. One run of the simulator's stories in it was stopped unfinished after 160 CPU-minutes, and real-time tests would judge slower programs than users run |
| **A network namespace for each test of the fixtures** | Their genesis files fix the ports, so they had taken turns. The fixture of 0.2.0 doubled their number. They now run side by side, and take 14 s at most |
| **The models and lints beside the simulator's tests** | They had followed them, for 260 s in which most cores were idle |

`./test quick` builds in the `quick` profile. Our first filter took every test of the crates without I/O, which we expected to be short. But the search for stale answers in `freshness.rs` ran for over 3.5 minutes on one core,
so the quick check leaves it out, and the comparisons of `simd` too. `./test` still runs them.

The first whole run with the profile `ci` took 1,479 s on a busy machine, of which the real-time tests took 822 s. They add up to 8,000 s, mostly of waiting, and each cluster is given four cores.
**The aim of 12 minutes is missed.** What remains is to give the clusters that only wait fewer cores, which needs a measure of each test's CPU time.
