# How fast a recovery is

[handover.md](handover.md) made its choices on 400,000 delegations. This is the same design at full size.
`septet-lab recovery` loads a cluster as `bench` does, and cuts the time into slots. Each slot begins
with a cold recovery, a warm one or none, of the next honest site.

| Target | Measured | |
|---|---|---|
| 4 million, two of six sources lying: cold in under half of Knot's time | 6.4 s against 41.9 s | met |
| A warm one transfers under 1% of the state | 0.47 to 0.60% | met |
| 6 GB within 85 s, under load | 37.4 s cold and 72.8 s warm, with four sites and no liar, at `0e4d0d8` | met |
| Updates' p99 within 1.25 times, at one handover in 85 s | 1.11 times, from one pair of slots | met |
| The same at one in 12 s, which is seven times the default | 1.08 times | |

## Four million delegations

One run of commit `f29949c`, on a quiet 32-core virtual machine (Xeon, 125 GiB, one virtual
disk). All seven sites and the load share it and talk over loopback, so no network limits anything: at
1 Gbit/s the 1.27 GB of state alone would take 10 s. The load is 300 updates a second, and 10,000 queries
a second at each of the five honest sites. No update was unsaved, and no answer lost, wrong, stale or marked.

```sh
septet-lab recovery --size 4000000 --qps 10000 --knot --hostile 6=bad-chunks --hostile 7=bad-chunks \
    --slots cold:15,warm:12,cold:15,warm:12,none:85,warm:85,cold:15
```

| | Cold | Warm |
|---|---|---|
| All of `septet site recover` | 6.4, 6.3, 6.6 s | 5.1, 5.3, 7.5 s |
| Received, lies included | 1,287, 1,287, 1,300 MB | 6.0, 6.1, 7.6 MB |

In every cold transfer both liars were named and dropped. The last spent 1.7 s fetching a version, 3.8 s writing and loading it, and
1.0 s on the steps since, the resharing and the handover. What a warm one receives depends
on the updates that it misses and not on the zone's size, so in a small or busier zone it is over 1%.

An empty Knot 3.2.6 secondary first answered after 41.9 s with another Knot as its primary, and after
64.3 s with a Septet site. We compare with the lower. Knot ran before the load, with the machine to itself.

| Slots | Updates' p50 | p99 | Slowest | Queries' p99 |
|---|--:|--:|--:|--:|
| No recovery, 85 s | 26 ms | 40 ms | 59 ms | 1.4 ms |
| One warm in 85 s | 27 ms | 45 ms | 477 ms | 1.8 ms |
| One warm in 12 s, twice | 27 ms | 43 ms | 121 ms | 1.5 ms |
| One cold in 15 s, three times | 27 ms | 45 ms (45, 45 and 46) | 125 ms | 1.9 ms |

We did not look into the 477 ms, which were in the slot of the slowest warm recovery.

Earlier, at `7ffdd40` on an EPYC, a cold recovery took 11.2 to 11.5 s and received 2.9 GB, a warm one took 4.1 to 5.3 s, and Knot 53.9 s.
The updates' p99 was 51 ms without a recovery, 53 with one in 85 s, 85 with one in 12 s and up to 354 in a cold slot, and the slowest took
492 ms. That run's one resolver process fell behind by up to a second: if `send_lag_p99_ms` is high, give `--resolver-processes 4`.

## Six gigabytes

One run of commit `0e4d0d8` on a 32-core EPYC, with 19.2 million delegations and 6.08 GB of
state. It had four sites, since the disk would not hold seven, and none lied. Setting up took 415 s, and
a replica's memory peaked at 8.1 GiB. The cores waited 26 s in all for their host.

```sh
septet-lab recovery --size 19200000 --sites 4 --qps 10000 --resolver-processes 4 \
    --slots none:25,cold:60,warm:35
```

| | No recovery, 25 s | Cold, in 60 s | Warm, in 35 s |
|---|--:|--:|--:|
| `septet site recover` took | | 37.4 s, of which 5.3 s fetching | **72.8 s** |
| Received | | 6,109 MB | 3.9 MB |
| Updates' p50 | 24 ms | 26 ms | 30 ms |
| Their p99 | 41 ms | 44 ms | 124 ms |
| The slowest | 50 ms | 78 ms | 161 ms |
| Queries' p99 | 2.0 ms | 2.2 ms | 3.8 ms |

No update was unsaved, and no answer lost, wrong, stale or marked. **The warm recovery outlasted its slot,** so
its last 38 s and its handover had no load, and what they cost the updates was not measured.

Earlier, at `a66d8a3`, updates in the cold slot took up to 4.2 s, where 2 s is promised, and 1,789 answers were
marked. That stall is gone ([freeing.md](freeing.md)). But the recoveries then took only 25.3 s cold and 13.4 s
warm. We did not find out why they are slower now. The suspect is the first image, which is now written with
rests: until it is done, a warm recovery also copies and replays the first signing, as was seen at 4 million.

At 1 Gbit/s the fetch alone would take 49 s, and so a cold recovery about 80 s.

## What it found

**A large cold transfer fetched 2.3 times the state.** An outline has at most 4,096 parts, so above 1 GiB
its parts need outlines of their own, on which f + 1 sources must agree. A part that waited for that
counted as being worked on. So free sources were given the chunks that others were already sending, as
they should be only at the very end. Smaller zones have one outline, and no test or earlier run had more.
Now such a part counts as idle. Only the earlier run at 4 million is from before that
fix. No test has a zone large enough to cover it.

**A busy candidate lost honest sources.** Each connection pinned the version for itself, and a source
keeps a version for 2 s. With 2 million delegations on an overloaded machine, some connections first asked
after 3 s, two of three sources were dropped, and the transfer began again. Now a version that one
connection pins is there for all.

## Make before break, or stop first

1 million delegations, four sites, none faulty, 300 updates and 4,000 queries a second. One run each, on
a 32-core machine that was shared and very busy (load 60 to 130), so the latencies are rough.

```sh
septet-lab recovery --size 1000000 --sites 4 --slots none:10,cold:15,warm:15,cold:15,warm:15 \
    [--setting 'stop_first = true']
```

| | Make before break | Stop first |
|---|---|---|
| Cold | 4.6, 3.0 s | 2.8, 2.5 s |
| Warm | 3.0, 1.7 s | 2.3, 2.9 s |
| Updates' p99 with no recovery | 104 ms | 101 ms |
| In the cold slots | 524, 96 ms | 187, 296 ms |
| In the warm slots | 115, 158 ms | 287, 283 ms |
| Queries lost or failed, of all 300,000 | none | 2.4% |
| Marked answers | none | 506 |

Even with no other fault, stopping first takes the site away for most of the recovery, and is no faster
beyond the noise. With as many other faults as the cluster bears, it stops all updates: see
[handover.md](handover.md), which also has the chunk sizes. Those were not measured again at this size.
