# The new targets on seven machines

## The questions

One machine of 32 cores left these open, since seven sites and their load need more cores than it has, and its delays have no congestion control.

1. Does the map carry 10,000 updates a second over the kernel's TCP with a p99 under 1 s, also with packets of 1,500 bytes, with two sites killed, and from one key?
   The smallest cluster that answers it is seven machines of 8 cores, and one or two for the registrars.
2. What is the most that those machines save with no delay, and which thread limits it?
3. Does the whole job hold at 20 million delegations? Seven such sites need 60 GB of disk, and 14 cores for their queries alone.
4. What stops one site at 100 million names? That takes one machine with 64 GiB.
5. Do mirrors' answers grow with their number, to 5 million a second? That takes a machine for each 400,000 or so.

[earlier-figures.md](earlier-figures.md#seven-machines) has the method, and the figures of [later runs](the-peak.md). Four clusters were used, for 141 core-hours. Every figure is from one run.

## The lab's part

`septet-lab bench --cluster` loads a cluster that `experiments/machines` has set up. Founding 20 million names takes ten minutes, so runs must share a cluster.
Restoring seven disks between runs would have needed more disk than there was. So all runs draw their updates from one series, and `--after` says which names may have changed before.

- The final audit first sent bursts of datagrams, lost some in the tunnels, and then asked for each in a round trip of its own. It now uses TCP beyond loopback, and calls again when a replica is replaced.
  **It still does not end in reasonable time if a far replica is refusing.** So the runs under overload in one region have no audit.
- Three runs were spoiled because one of four load machines was not ready in time, and so ran at 6,900 updates a second. One had CUBIC (p99 905 ms).
  The other two had 20 million names and `tcp_rmem` starting at 4 MB: a p99 of 995 ms for a minute, and 1.75 s at most with two sites killed. They show nothing about either setting.
- **The machines were not quiet.** The same replica took 100 µs for an update on one host, and 210 to 310 on the others. Up to 44% of a load machine's time was stolen.
  Fresh memory was slow too: `dd` wrote 163 MB a second through the page cache, and 1,300 past it.

## Where the time went

At first, on 3 million names, 10,000 updates a second had a median of 845 ms and a p99 of 1,070 to 1,160. No view failed, so a block of 2,300 updates did fit the slack, but barely:
voters accepted it 40 to 100 ms later than distance explains. On the idle host a leader filled such a block in 5 ms, and a voter rebuilt it from its outline in 4. On the others those took 11 to 24 ms and 6 to 20.

On 20 million names, in ms. The stages are Washington's means, and the first two runs were of 20 s, so their slow start weighs more.

| | Median | From a voter's check to its vote | Queued | Signing | Assembling |
|---|--:|--:|--:|--:|--:|
| Before | 865 | 6 to 20 | 61 | 105 | 124 |
| 1. Sending, writing and reviewing a large block wait 5 ms for its vote | 857 | 1 to 5 | 44 | 126 | 123 |
| 2 and 3. Rehearsal has a thread of its own, and assembly uses all cores | 725 | | 7 | 110 | 45 |

1. The gain of about 20 ms a view is plain in the logs, and is lost in the median, since other leaders were benched in the two runs.
2. On the map a block arrives just as its parent becomes final. The parent's round 2 then waited for 100 ms of rehearsal, on the same thread.
3. A block changes about 3,400 leaves, and the trie spread its work only from 4,096. Now it does from 1,024, if they lie all over it. Steps 2 and 3 were built together, so only the stages tell their gains apart.

[Bug 450](bug-450-two-leaders-down-at-the-peak.md), [451](bug-451-pinned-version.md) and [452](bug-452-steps-of-four-seconds.md) were found in these runs.

## Bug 454: a peak that begins on new links

Whenever the sites had just been restarted, the updates of a peak's first three or four seconds took 2 to 3 s, and up to 3.7 s with packets of 1,500 bytes.
We first blamed the registrars' 2,800 new connections. But a second peak on the same links, with new registrars' connections, had no slow start. So it is the links between the sites:
a far voter lacks some of the first updates, and the whole block then meets a small window. Every recovery makes new links, so a real peak after a quiet hour would meet this.

Not built: padding that widens a new link's window. BBR paces each larger burst over a third of a round trip, so the padding would itself make views time out, at ordinary loads too.
A route's `initcwnd` and `initrwnd`, with a larger `tcp_rmem`, should do the same for nothing. That was not measured at the full rate.

## One key

One key moved 5,800 names a second before the changes, and 6,450 after. The mover keeps 12,000 updates open. At the sites one took 1.1 s, of which 0.6 s was waiting for a block.
Washington's blocks had the key's whole share, and far leaders' often had none of its updates. **We did not find out why** [until later](bug-520-verdicts-stop-a-far-registrar.md). With the lab's delays on one machine far leaders take their share, the registrar's rate and window do not bind, and 7,900 a second are moved.

## The most in one region

Offered 30,000 updates a second, the machines saved 12,700 before the changes. Offered 20,000 after them, other machines saved 13,500. The target is 50,000.
Half of the cores were idle, and no thread of a sound replica was over 60% busy. Each time the two slowest sites fell behind. The others then sent twice the bytes, probably in copies of blocks for those two, and made only ten blocks a second.
Later changes to forwarding and to the window under overload were not measured here.

At 100 µs an update, which the idle host took, 50,000 a second would need five cores. At the 250 µs of the others it needs over twelve, and execution's one thread, at 35 to 45 µs, would end it at 25,000.
The profile was flat. The allocator had about 10%, fresh pages 8%, and searches in B-trees 6%.

## The whole job

It held at 300 and at 5,000 updates a second, and **failed at 10,000**. The query generator and the tunnel took three of a machine's eight cores, and the replica got three and a half.
Voters then accepted blocks 100 to 230 ms beyond the distance, since the thread that votes has no priority over the others, and honest views timed out. The two hostile leaders proposed almost nothing, and were not benched in that time.

- **A cold recovery** in Sydney took 97 and 105 s. In the second, fetching took 48 s, writing the image 34, and catching up and the handover 22. The image was written as fast as `dd` writes through the page cache. Writing past the cache was not tried.
- **Bug 453.** One machine was lost, and its site was started on an empty disk. It fetched 6.8 GB in 20 s and stored them in 40. Only then did it learn that its number of incarnation was taken, and its successor fetched everything again.
- A turn that fell into a cold recovery began right after it, before there were segments, and copied the zone again. The site then had 20 GB.
- One replica whose recovery fell into the overload still had 3.8 GB of private memory two minutes later, where its peers had under 2. That is undiagnosed.
- **The first segments** took 46 s with one thread on an idle site, and about 110 s during a peak. With a thread for each 2 GB they took 35 and 38 s under the query load, which is again the page cache's rate. So the threads' own gain is not shown.

## 56 million entries in one store

That is what 24 GB of free disk and 32 GB of memory held. It is `segment-costs`, whose entries are noise of a delegation's size, and not a signed zone. The build was lightly optimized, and had one thread for segments.

| | |
|---|--:|
| On the heap | 22.6 GB |
| Writing 17.8 GB of segments | 447 s |
| A candidate verifies them, and writes 443 MB | 26 s |
| A restart | 18 s |
| A lookup on the heap, and in the candidate | 0.9 and 1.1 µs |

By these figures 160 million names need 65 GB for a founding and 140 GB in a cold recovery, a minute for a restart, and 75 s of each 86 s between two sites' turns.
Nothing in the format stops them. The import's one thread would take half an hour, and the first signing between continents 3.5 hours, at one batch of names for each block.
