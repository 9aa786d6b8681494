# Fewer, fuller query threads, and what the kernel keeps

**Problem.** After [query-speed](query-speed.md) an EPYC gave 1.4 times Knot's answers per CPU-second,
against a target of 2, and the kernel had 85% of the time. A flood of a million a second lost 7%.

All figures but the flood of a million and those of `f29949c` are from a virtual EPYC of 8 cores, which also ran the load and all seven sites. It ran
nothing else, but its speed drifted by 20% within minutes, so only runs that take turns compare.
Unless said otherwise they are thousands of answers per CPU-second, at 120,000 queries a second from
2,000 sockets.

| Target | Before | Now | |
|---|---|---|---|
| Twice Knot's answers per CPU-second, at 120,000 a second | 1.4 times | 1.85 times; 1.98 at `f29949c` on a Xeon | **missed** |
| The same, flat out | 1.4 times, on another EPYC | 1.5 times; 1.85 there | **missed** |
| A flood of a million a second, with updates under 2 s | 93% answered | 100% in one run; 89 and 93% when the host took cores away | **in part** |
| An answer costs at most 30% more at 20 million than at 1 | not settled | 11% more | met |

## What the kernel can be spared

Each idea was first tried on an echo, where nothing else blurs it: `experiments/udp-kernel/run`.

| Echo | Five runs | Median | Median p99 |
|---|---|--:|--:|
| Four threads, each on a socket | 99, 103, 105, 98, 102 | 102 | 0.4 ms |
| They linger for 250 µs, as Septet did | 125, 140, 140, 129, 132 | 132 | 0.7 ms |
| For 1,000 µs | 174, 179, 179, 176, 164 | 176 | 1.5 ms |
| **One thread on four sockets, 250 µs** | 194, 211, 185, 167, 171 | 185 | 1.3 ms |
| One thread on one socket, 250 µs | 167, 197, 207, 174, 194 | 194 | 0.9 ms |
| That, with `IP_PMTUDISC_PROBE` | 211, 222, 194, 190, 185 | 194 | 0.9 ms |
| With io_uring: multishot receive, batched sends | 194, 203, 176, 169, 176 | 176 | 0.9 ms |
| With replies of 100 bytes and not 400 | 218, 200, 185, 185, 203 | 200 | 0.9 ms |
| With Septet's receive buffers of 64 KB | 211, 203, 190, 169, 200 | 200 | 0.9 ms |

Only waking less often pays. In Septet's profile, switching threads was the largest entry, at 11%.

- `PROBE` sets DF and so needs no IP ID, but making the ID is 0.6 to 1.3% of the profile. It would
  also let forged ICMP lower the machine's path MTU again. We keep `OMIT`.
- io_uring saves system calls, which batches have made rare already. A replica is denied it anyway,
  since its operations pass no seccomp filter.
- Not built: UDP segmentation and receive offload, which need several datagrams of one length for one
  port. Resolvers draw a new port for each query. `IP_PKTINFO` was already only for wildcard addresses.
- Hashing each name twice costs about 1% by the profile, and stays. Fat LTO with one codegen unit made
  an answer without sockets take 641, 656 and 783 ns, against 644, 679 and 680, and is not used.

## The crew

The threads of an address now share all its sockets. The *lead* polls them, fills a batch from
several, and lingers only once it has caught up. After three full batches in a row, any thread calls a
resting *helper*, which works until the backlog is gone. Nothing measures the load, so nothing can
measure it wrongly. One helper looks every 16 ms without a call, in case the lead is held up.

The kernel could be told to steer queries to fewer sockets instead. That was not built: a burst would
meet one socket's buffer until some controller had noticed it.

One binary with these as switches, 1 million delegations, four threads, runs of a second:

| | 30,000 a second | 120,000 | its p50 | 240,000 |
|---|--:|--:|--:|--:|
| A thread for each socket, as before | 67, 60 | 115, 112, 118, 107 | 0.40 ms | 121, 161 |
| The same, lingering for 500 µs | 62, 62 | 148, 141, 118, 117 | 0.58 ms | 136, 164 |
| **The crew** | 83, 94 | 158, 146, 154, 152 | 0.35 ms | 139, 129 |
| The crew, lingering for 500 µs | 86, 100 | 143, 146, 158, 132 | 0.46 ms | 146, 147 |
| The crew, calling after two batches | 88, 83 | 154, 141, 145, 124 | 0.35 ms | 132, 156 |
| The crew, calling after five | 91, 79 | 148, 158, 146, 129 | 0.34 ms | 129, 171 |
| Knot | 64, 67 | 84, 82, 81, 79 | 0.19 ms | 89, 84 |

Once the threads are busy anyway it gains nothing. Its price is that replies to one client may overtake
each other. Some tests had relied on their order, and now ask a server of one thread.

## Against Knot, NSD and a bare echo

`peers/compare DIR` at commit `f29949c`, with 4 million delegations, on a quiet virtual machine of 32 cores (Xeon). Every run is
listed. All the CPU time of Septet's replica counts. No answer was wrong or marked.

| | 120,000 a second | worst p99 | 400,000 | worst p99 | dnsperf, flat out | Resident | First answer |
|---|--:|--:|--:|--:|--:|--:|--:|
| Septet | 174, 167, 175 | 1.0 ms | 210, 205, 202 | 1.8 ms | 203, 230, 180 | 1.83 GB | 131 s, with signing |
| Septet, no linger | 157, 169, 149 | 0.8 ms | 231, 230, 214 | 1.9 ms | 227, 217, 185 | 1.68 GB | 2.0, 2.0, 2.2 s after a kill |
| Knot 3.2 | 86, 91, 88 | 6.3 ms | 106, 104, 113 | 3.5 ms | 115, 110, 87 | 5.32 GB | 127 s |
| NSD 4.6 | 69, 61, 66 | 1.3 ms | 102, 107, 86 | 40 ms | 101, 92, 87 | 8.57 GB | 198 s |
| Echo, a thread for each socket | 176, 146, 142 | 0.8 ms | 252, 261, 247 | 2.8 ms | 278, 231, 274 | | |

By the medians that is 1.98, 1.93 and 1.85 times Knot. Septet lost no query. At 400,000 Knot lost up to 3% and NSD up to 14%.
Knot and NSD load a zone that is already signed, and all three start at the same time.

That was the second call. The first shared the machine with the independent check's runs, and was repeated for that reason.
Septet gave 161, 181 and 167 to Knot's 75, 75 and 74; then 183, 198 and 214 to 111, 115 and 110; and flat out 203, 233 and 215 to
94, 111 and 112. That is 2.23, 1.78 and 1.94 times. Its restarts took 1.8 to 1.9 s, Knot's start 158 s and NSD's 259 s.

Earlier, on the EPYC of 8 cores (`--size 2000000 --rates 120000 240000 0`), Septet gave 137 to 164 at 120,000 a second, Knot 72 to 79
and NSD 68 to 71. Flat out they gave 144 to 163, 86 to 111 and 76 to 99, and the echo 177 to 204. By the medians that was 1.85 times
Knot, 1.75 at 240,000 and 1.5 flat out.

**Why not twice** on that EPYC. Flat out, the echo is itself only 1.9 times Knot: in the first run Septet's answer
took 0.9 µs of its own and 5.9 of the kernel's, Knot's 3.7 and 6.4, and the echo's 0 and 5.3. At 120,000
a second, `perf` divides the replica's time like this:

| | |
|---|--:|
| `sendmmsg` | 62% |
| of which: delivery to the client, which on loopback the sender pays for | 23% |
| of which: making the packet; finding its route | 11%; 6% |
| `recvmmsg` and `poll` | 9% |
| Lingering, and waking and resting, of all threads | 4% |
| Answers, in user space; a quarter of that is waiting for the trie's memory | about 15% |
| Votes and leases of an idle cluster | 9% |

The last is about 85 ms a second whatever the load, for ten empty blocks and ten rounds of leases.
Without it the ratio would be just over 2. It is how a failure is noticed in time, so it stays, and it counts.

## Floods, and a crowded machine

`septet-lab bench --sites 4 --size 20000 --seconds 4 --refresh off`, with 300 updates a second. Three
runs in turn. No update took over 0.13 s, and no answer was wrong, stale or marked.

| | Threads | Lost, % | Query p99, ms | The load's own lag, p99 |
|---|---|--:|--:|--:|
| `--qps 400000 --asked 1 --workers 4` | one for each socket | 0.2, 0, 5.8 | 75, 4.5, 174 | 14, 2.2, 80 |
| | crew | 0, 0, 0 | 15, 7.3, 49 | 11, 3.2, 38 |
| The same at 300,000, `--resolvers 6` | one for each socket | 0, 0, 2.4 | 44, 2.0, 66 | 1.6, 1.1, 4.1 |
| | crew | 0, 0, 0 | 2.1, 2.5, 5.7 | 1.3, 1.6, 4.0 |
| `--qps 90000 --workers 2` | one for each socket | 0, 0, 0 | 39, 4.9, 9.1 | 35, 3.2, 6.4 |
| | crew | 0, 0, 0 | 59, 3.6, 30 | 46, 2.3, 20 |
| | crew, a helper looking every ms | 0, 0, 0 | 92, 1.9, 151 | 77, 1.3, 133 |

What was lost was the server's: the kernel counted as many drops at full sockets. A thread that was
slow, or had more than its share, could not be helped by the others, and now it can. When the whole
machine is short of cores, as in the last three rows, the crew is no cure: two of its three runs were worse.

A million a second, on a virtual EPYC of 32 cores whose host was busy:
`septet-lab bench --size 30000 --seconds 5 --refresh off --qps 1000000 --asked 1 --workers 12`, in the order run.

| Threads | Core-seconds that the host withheld | Lost | Query p99 | Slowest update |
|---|--:|--:|--:|--:|
| one for each socket | 69 | 25% | 1,032 ms | 646 ms |
| crew | 0.2 | 0 | 10 ms | 122 ms |
| one for each socket | 12 | 5.1% | 281 ms | 307 ms |
| crew | 45 | 11% | 700 ms | 409 ms |
| one for each socket | 54 | 18% | 893 ms | 440 ms |
| crew | 53 | 7.3% | 1,904 ms | 516 ms |

Only one run had its cores, and in it the crew answered every query. The old way had no such run, so
this is not a clean comparison. All loss was again at the server's sockets. No answer was wrong, stale or marked.

## Growth

`experiments/query-speed/growth`: nanoseconds an answer without sockets, with the sizes in turn.

| Delegations | Prefetched, as served | Not prefetched |
|---|--:|--:|
| 100,000 | 611, 619, 602 | 527, 606, 550 |
| 1 million | 641, 688, 673 | 764, 893, 802 |
| 4 million | 696, 714, 719 | 1,060, 1,186, 1,073 |
| 20 million | 750, 748, 731 | 1,158, 1,100, 1,097 |

From 1 to 20 million that is 75 ns, or 11%, and about 1% of an answer with its trip through the kernel.
