# What an update costs between its socket and its acknowledgment

## The problem

At 3,000 updates a second from 400 registrars, the clients' four threads took 23% of a replica's CPU, and over a quarter of that was the kernel waking them.
The load generator spent 71% of its time in the kernel, and 30% in waking those threads. SIG(0) took about 15 µs, and the mempool looked each update's account up five times.

## What was built

1. **One thread runs all connections** (`listener/turns.rs`). It polls them itself, in the fair queue's order. Others join when the queue has not been empty for 2 ms.
2. **That thread naps** for up to 2 ms before it waits for its sockets, while over 1,000 updates a second outnumber the queries (`tcp/reactor.rs`). No sender has to wake it then.
3. **A table of 48 KiB for each key** that signs often (`simd/src/key_tables.rs`). A check is 96 additions, and a batch shares one inversion. Only a good signature earns a table.
4. **Each update is judged once** on its way in and once on its way out, outside the pool's lock. Its account's key is hashed once, and digests and the tree of acknowledgments sixteen at a time.
5. A connection keeps one timer, and a client polls its timers only when they ring. A client remembers 256 verified signatures, since a large block brings more than the 32 of before. These have no figures of their own.

## Measured

    septet-lab bench --size 20000 --qps 0 --refresh off --registrars 400 --seconds 8 --updates 3000

Seven sites ran on ten virtual cores with AVX-512 IFMA, with files in memory. **The machine's load average was about 100,** and the builds had 256 codegen units, which costs about a quarter more than a release. Two rounds took turns.

| µs an update | A replica | The load generator |
|---|--:|--:|
| Before | 325, 343 | 220, 207 |
| With 1 and 2 | 296, 317 | 171, 175 |
| With 3 and 4 as well | 295, 308 | 179, 177 |

Changes 3 and 4 are within the noise here. In profiles, SIG(0) fell from at least 4% of a replica's CPU to 2%.
With 400 keys in turn, `signature-costs` gave 6.4 to 8.1 µs for 64 at once on that machine, and 36 µs for one. Tables also let AVX2 use its lanes. Its one measurement, 48 µs, showed constants that were not inlined. That was mended, and not measured again.

## Options that were not built

- **Napping in tokio's own workers.** A worker that finds two tasks wakes another, and that one then waits for the sockets.
- **A runtime for each thread.** Each would wake by itself, and none could help another.
- **Sharing connections among the load's registrars.** That would make the replicas cheaper too, and so measure something else. With its own connections, an update costs the generator seven writes and seven reads, about 85 µs here.

## What is left

The aim was a third of the CPU of `9c93cd50`, and this brings about a tenth. The rest of the profile is flat. Of 260 µs, execution took 24, the mempool 35 before change 4, and the connections' system calls 8.
An update still has three boxed futures and two channels. In saturated runs with large blocks it cost 158 to 172 µs, where 90 is the aim.
