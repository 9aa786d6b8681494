# Limits that follow the machine, races, and a cheaper load

All runs on real processes had 8 cores for seven sites and the load, on a host that took up to 45% of their time away. Each is one run, and
shows a direction and no more. None of this has been measured on 32 quiet cores yet.

## 1. The client and the load

They cost 310 to 450 µs an update, a quarter of a 32-core machine at 20,000 a second. Each update had seven boxed streams, seven channels, a timer for each reply, and
a write to a pipe, and its replies woke other threads.

Now it has one channel and one timer, and replies that come after its outcome are not parsed. The benchmark signs beforehand, serves all connections of a
process from one thread, and sends what is due in ticks of up to 10 ms, which count as latency.

| Updates a second | 1,500 | 3,000 | 3,600 | 7,000 |
|---|--:|--:|--:|--:|
| The registrars' CPU, µs an update | 243 | 141 | 111 | 91 |

At 1,500 the whole load went from 372 to 279 µs an update. Two thirds of what is left is the kernel's: seven writes, in each of which loopback also delivers the bytes.

## 2. What held 32 cores to 7,000 updates a second

We expected to have to lower [the costs](fairness.md). But an ordinary update is priced by its bytes, the busiest of 400 registrars (12% of all) just fits its rate at 20,000 a second,
and a block holds 1,700. Lower prices would have given hostile leaders and registrars more real time on processors without SIMD. So no price, rate or block limit has changed.

By our reading the cause was the congestion window. Large blocks always look late, so it shrank to about 100 updates for each registrar, and it allowed 2,900 in flight in all.
Now it also follows what the signers have *proven*: all that they saved in the last 7 D + 300 ms may be in flight, and an eighth of that for one registrar.
That is a time, so it holds on any machine, and refusals prove nothing.

    septet-lab sim --seed 1 --measure --log off --delay-ms 25 --registrars 400 --updates 20000 --seconds 3
    septet-lab sim --seed 1 --measure --log off --delay-ms 25 --registrars 400 --updates 10000 --seconds 4 --kill 6@1.5 --kill 7@1.5

| In virtual time, where computing is free | Median, ms | p99 | Slowest | Unsaved |
|---|--:|--:|--:|--:|
| 20,000 a second | 182 | 238 | 300 | 0 |
| 10,000 a second, two sites killed | 175 | 359 | 403 | 0 |

## 3. Overload

The 8 cores saved 3,600 a second when the host was calm. Offered 6,000 to 7,400:

| Step | Saved a second | Bytes between sites for each | Given up with no reply | Marked answers | Host |
|---|--:|--:|--:|--:|---|
| Before | 2,311; 2,914 | 50 kB; 37 kB | 17,644; 10,493 | 637; 173 | calm |
| No gossip of a long queue, slower resending, and a shorter queue for each overdue registrar | 3,489; 2,531 | 9 kB | 0 | 124; 507 | calm; not known |
| The same | 2,577 | 16 kB | 0 | 578 | 25% taken |
| And small blocks once the signers are behind | 1,171; 838 | 17 kB; 29 kB | 0; 7,858 | 105; 62 | 28% taken |
| A short queue for all, in place of that for each | 1,638 | 12 kB | 0 | 56 | 31% taken |
| The same, with tight blocks of half the proven work and not a third: **as built** | 2,468 | 12 kB | 0 | 30 | calm |
| That with no tight window, and twice the queue | 2,534 | 12 kB | 0 | 294 | calm |

- Every site had every update, and passed them on all the same because they had waited. With over 1,000 due, only samples go now.
- A full block took these cores over 500 ms, and a replica that publishes nothing for so long marks its answers. Hence the *tight* window.
- Small blocks alone were a mistake: a replica goes through its whole queue for each block, and the queue was 15,000 long. It is now cut to about a second's work.
- A lower priority for the threads that read clients did not help: 470 a second against 838.

**Open:** as built it saves 69% of its best and not 90%, it still marks some answers, and the p99 of queries is 174 ms. Honest leaders get benched.
The tight window costs little and takes away nine marks in ten. The one run that reached 97% limited each registrar's queue by its own progress, so that rule deserves a second trial on a quiet machine.

## 4. A race for names

**This was taken out again**, because it broke the 2 s: see [bug 56](bug-56-race-losers-had-no-verdict.md).

The attempts of `--storm` come while their name is still free, so checking them against the served zone finds nothing. But all except the first are behind
another attempt for the same name. So those are held until it is decided, and then turned away with SERVFAIL and no receipt.
That happens only while at least 32 registrars lose, so a few cannot take the others' receipts away.

Of 30,000 attempts at 5,000 a second, 300 were saved, 678 refused by the log, and 29,022 turned away. The replicas took 32 CPU-seconds, against 29 for half as many attempts before.
At 2,500 a second we saw no gain (31 s): these cores were full with the work for each block. The others' p99 was 144 ms against 109 before, and 300 ms at 5,000 a second.
The racers' own valid updates (`--storm-valid`) had 549 and 837 ms, in runs of 6 s that began with 3,500 new connections. An attempt still costs each replica about 50 µs for its connection and its signature.

At first an attempt was held for 7 D + 50 ms at most. On a starved host that let 52,000 of 62,500 attempts into the log, and the others' p99 was 3.2 s.
Now it also waits until a later update has been published, which shows that the update ahead of it is slow and not the cluster.
With 45% of the cores' time taken away, 14,000 then reached the log. The others' p99 was 831 ms, and that of the racers' valid updates 1,788.

An error before the signature's check would be cheaper still. But the client would send again, and strangers could start a race.
