# Urgent threads take a busy core at once

## The problem

Seven machines of 8 cores took 10,000 updates and 120,000 queries a second. The thread for votes and links ran for 15% of the time, and waited for a core for 42%,
although the machines were a third idle on average. Signing, assembly and queries come in bursts that fill all cores. The kernel lets a running thread finish its time slice of about 3 ms,
and a vote wakes threads nine times on its way through the journal and the witness.

## The options

A test program ran seven threads on four cores, each in bursts of 20 ms. An eighth slept for 0.5 ms and worked for 0.1 ms, 2,500 times. The table has how late it woke, in µs, under Linux 7.3 on a busy machine.

| The busy threads | The eighth thread's slice | Mean | p99 |
|---|---|--:|--:|
| As they are, two runs | The usual | 329, 320 | 6,583, 6,005 |
| Nice 5 | The usual | 289 | 5,358 |
| Nice 10 | The usual | 205 | 4,834 |
| As they are | 700 µs | 137 | 4,238 |
| As they are, two runs | **300 µs** | 84, 113 | 3,290, 4,032 |
| As they are | 100 µs | 74 | 2,599 |
| Nice 5 | 300 µs | 81 | 2,153 |

We first meant to raise the nice value of the bulk threads. That changes shares, and hardly who runs next. It would also let a flood of queries starve the signers.
A short slice (`sched_setattr`, from Linux 6.12) needs no privilege, and leaves all shares as they are. Older kernels ignore it.

## What was built

These threads have a slice of 300 µs: the one for votes and links, the threads that it starts in order to flush, the publisher, the ones for arriving blocks, outages and the outside clock, and those of the replica, the warden and its helper that carry a vote to the witness.
A new thread inherits its creator's slice, so each stage with a thread of its own says which it wants (`replica/src/process/threads.rs`).

The sandbox now allows that call for the calling thread. The same call could ask for real time, so the replica's `RLIMIT_RTPRIO` is zero.
That limit does not hold root, so the sandbox also gives up `CAP_SYS_NICE`. [A check](check-of-links-and-the-chair.md) found that root's replica could otherwise run in real time.

## In a cluster

Four sites 25 ms apart and their load shared four cores, which were never idle. They took 1,000 updates a second, and each 25,000 queries. The table has three alternating runs of `d524e100` and `5e4c074d`,
which also differ in [the links](own-links.md) and in two small savings in execution.

| | Before | After |
|---|---|---|
| An update's median, ms | 184, 181, 170 | 171, 165, 163 |
| Its p99, ms | 251, 333, 284 | 234, 263, 214 |
| The publisher waits for a core, % of the time | 18, 16, 14 | 10, 9, 11 |
| The thread for votes and links does | 62, 61, 55 | 56, 57, 59 |

**So on cores that are always full, the thread for votes still waits.** We think that it then wants about its fair share, and a short slice gives it no more. The seven machines, which had idle time, were not measured again here.
If it waits there too, the next step is one higher nice value for all threads that are not urgent. That keeps the shares of queries and signers equal. It was not built, since it also lowers the replica against every other program on its machine.
