# What a block costs

## The problem

At `9c93cd50` a block cost each replica 6 to 10 ms of CPU, 250 to 390 system calls and 7 flushes, whatever it held. The floor
is about 1.1 ms: 0.35 for signatures, 0.2 for 19 writes and reads, 0.15 for two flushes and 0.4 for wake-ups.
The aims were half the CPU and a p99 of 20 ms at 300 updates a second, a p99 of 165 ms at 25 ms between sites, and 15 flushes a second when idle.

A profile at 300 updates a second had no peak. Links took about 30% of a replica, files and their threads 20%, threshold signing 12%,
Simplex with its signatures 12%, publication 9% and execution 9%.

## How it was measured

`septet-lab bench --size 20000 --qps 0 --refresh off --registrars 400`, with `perf stat` on one replica for 4 s. The machine (32 virtual cores of a Zen 5)
had a load average of 50 to 160, and the same binary's CPU for a block varied by a factor of two. **Only the counts below are reliable.**
The builds were incremental ones, about a quarter slower than a release.

Each row is one pair of clusters that ran at the same time on the same ten cores, at 100 updates a second. The figures are for one block at one replica.
They include what a replica does each second, so compare them only within a row.

| Change | System calls | Writes to sockets | `futex` | Flushes | CPU, ms |
|---|--:|--:|--:|--:|--:|
| Certificates are flushed with the next vote, files are replaced beside the votes, and a write and its flush take one thread | 356 to 288 | 72 to 65 | 119 to 86 | 7.3 to 5.7 | 23.2 to 19.1 |
| Small messages share a packet | 280 to 243 | 61 to 44 | 87 to 82 | the same | 19.3 to 18.3 |
| Votes are checked in SIMD lanes, and once | 242 to 239 | the same | the same | the same | 16.9 to 16.0 |
| The publisher sleeps through messages that change nothing | 317 to 285 | the same | 91 to 82 | the same | 21.2 to 17.8 |

The first row's three changes were not timed apart. In the last pair the faster cluster made a sixth more blocks, which flatters it: by the profile the change is worth about 3%.
The publisher's wake-ups for a block fell from 11 to 7.5.

In all, at 300 updates a second and 45 to 70 blocks a second, a block takes 205 to 235 system calls where `9c93cd50` took 360, and 5.2 flushes where it took 7.1.
Some of those calls were saved on the clients' connections.

The simulator's time does not depend on the machine. With `sim --seed 1 --measure --delay-ms 25`:

| | p50, ms | p99, ms |
|---|--:|--:|
| Before | 148 | 179 |
| Certificates flushed with the next vote | 140 | 171 |
| And small messages held | 141 | 171 |

## Flushes

Simplex flushes four times in a view: after each of its two votes, and after each of the two certificates. A certificate commits a replica to nothing, so
those flushes now wait for the next vote. Three of the nine flushes on the longest path of an update go with them.

- **Telling a vote from a certificate.** The journal sees only Simplex's pages. A flag that a signature sets and a flush clears would fail open, if Simplex ever flushed
  something else between signing and writing. So the flag is cleared only when the vote is sent.
- **The first entry of a later view is always flushed.** Marks, witnesses and the rejoin go by the last view on disk, and see what they saw before.
- **A finalization matters to restored peers,** who start from it. So it is flushed 15 ms after its version is sealed, or after 250 ms in any case. A model that reviewed
  the change found that the first timer gave up if any flush had begun meanwhile, even one from before the finalization.
- **The next file** is made 125 ms ahead, and the old one removed afterwards. The first version removed the *new* file too, and a real cluster voted for two seconds before it noticed.
  The simulator now looks for each vote's signature on the durable part of its disk, at the moment of sending.
- **One thread for a write and its flush.** The runtime can do that with `RWF_DSYNC`, but then no `fdatasync` is called, and the tests that hang or fail flushes by `strace`
  would test nothing. So `process/flushing.rs` makes both calls itself.

An idle replica now flushes about 37 times a second, against 54 in the same runs: 18 for votes, 9 for blocks, 4 for marks, and the rest for new files and seals. **The aim of 15 is missed.**

| Not built | It would gain | Why not |
|---|---|---|
| The flush of a vote to finalize also reserves the next view, so the next vote to notarize needs none, and a restarted replica abstains there | 9 flushes a second when idle, and an estimated 8 ms of the simulator's p99 | Witnesses, the rejoin, doubts and the rescue all reason from flushed votes |
| Files filled with zeros ahead | In a loop of 1,500-byte writes, a flush took 54 µs of CPU and 330 µs in all, against 95 and 490. That ext4 had no journal, and one with a journal should gain more | Telling a crash from damage, and mending a file after a failed flush, both rest on files that only grow |
| Small blocks in the vote's record | One flush for each block | A new stored format |
| Storing versions at most every 25 ms | About 4% of the CPU | Proofs and queries for the SOA would wait that much longer |
| Longer idle views | Any share of the idle flushes | They are part of the bound on an update's time |

## Packets

A block takes ten messages to each peer. Two are certificates and one is a release, which a peer needs only if it has missed something. They now wait
up to 2 ms for the next vote or signature share, and small packets of signing use the same connection. The aim was five writes for each peer:

1. the vote to notarize;
2. the notarization, round 1 and the vote to finalize;
3. the finalization, the fence and round 2;
4. the release and the seal's round 1;
5. the seal's round 2.

A certificate used to wait for a flush, which the slack had to cover in the same way. Leaving certificates out for peers that seem to have them
was not tried, since the first step of the bound in `docs/latency.md` rests on them.
The first version kept the links alive through the messages that it held, which the simulator reported as a leak.

## Fewer blocks

From about 200 updates a second every gap between blocks ends in a block, and the gap followed the time that a block takes, down to 8 ms. So each saving
above bought more blocks, and no CPU: the runs at 300 a second used as many cores as before, with shorter waits. Under such a load the gap is now at least 12 ms.
By arithmetic that is up to a third fewer blocks on a quiet machine, for 2 ms more at the median and 4 ms at the p99. It was not measured, because on the busy machine a block seldom took under 12 ms.
A leader also slept for no time when the gap had passed, which lasts until the timers' next millisecond.

## Large blocks

With four sites overloaded, the executing thread had 15% of a replica's CPU, the one for votes 11%, assembly 7% and publication 5%. So execution runs out first,
and assembling the two tries side by side would gain nothing yet. Of that thread, 71% was the ledger, 7% the check of updates that the pool lacked, and about 10% freeing.
The last two now run on another thread, the check only in a backlog. That gain is from the profile, and was not timed.

A version is cut into parts of at least 256 signatures, not 96. In one pair of four-site clusters at 3,000 updates a second, this and the two changes before it took an update from 240 to 232 µs, which is within the noise.

The first signing of 150,000 delegations, with the start and two idle seconds, cost a replica 5.7 s in a release from before these changes, against 9.5 to 10.8 s at `9c93cd50`.
A tenth of it is the kernel clearing pages, probably for the short-lived threads of large batches, which [save memory](memory.md).

## What is left

A block is still several times its floor, and no part of it is large. Half of a replica's CPU at 300 updates a second is the thread for votes and links.
The seal takes about a fifth by estimate, with two of the five packets, a batch of its own and two of the five flushes. Sealing several versions at once is the largest saving left,
and would make proofs wait. Neither the 20 ms nor the 165 ms was shown on real processes.

## Details that the manual leaves out

| | Cost |
|---|--:|
| An update | 35 |
| Each name that it may change, with those between it and the apex | 86 |
| Each name whose DS it changes, or that it holds, releases or transfers | 28 more |
| Each prerequisite or change | 3 |
| Every 16 bytes, and every four labels | 1 |

An update costs at least 1 for every two bytes, or 2 for each byte if it has 1,024 or more. Its cost beyond 2,000 counts four times. Your updates also wait once they touch over 1 MB a second of large delegations.
