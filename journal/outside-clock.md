# A clock outside the machine

**The problem.** A machine that is paused with its clocks wakes with the rest of its lease ([bug 25](bug-25-frozen-with-its-clock.md)). Release 0.2.0 therefore let each query wait for grants that were asked for after it came.
With sites on five continents a referral took 185 to 305 ms, against 0.08 ms for Knot. The only way out was `never_paused`, with which a site in qemu denied a saved name after 7 of 8 pauses.

Bug 25's proof stands: something from outside must be read after the query has arrived. But its journal entry was wrong to conclude that this must be a peer.

## What can be read

A guest under qemu was stopped for 0.5 s, twelve times for each clock.

| Option | Missed the pause | Verdict |
|---|--:|---|
| `MONOTONIC_RAW`, `BOOTTIME`, `REALTIME`, vmgenid | 12 | Only for a physical machine |
| The CMOS clock | 6, or 12 with `-rtc clock=vm` | No |
| Ticks that another machine pushes every 10 ms | 0, but 12 if they are lost during the pause | Unsafe |
| **An NTP server that is asked after the query** | **0** | First choice. Every data centre has the software |
| **The PTP clock of KVM or VMware** | Not testable under emulation. By the kernel's source, each read is a hypercall | Second choice |
| Hyper-V's PTP clock | By the source, it adds the guest's counter to a sample | No |
| The nearest peer's clock | | That peer may be hostile, and is 13 to 118 ms away |
| **Four grants, asked for at once** | | The last resort, and the only one that trusts nothing more |

## The rule

The first design allowed the two clocks to part by 1% of a lease, and gave the lease up beyond that. That is 1.6 ms, which one thread that is held up during a reading exceeds. A larger tolerance would have had to come out of every lease, and a mirror's lasts only 4 ms.

So there was no tolerance, until [a step was found to hide part of a pause](bug-h14-clock-hides-a-pause.md). A reading has the uptime before it, the outside time, and the uptime after it. Two readings bound how much time was lost between them, their own round trips included.
**That bound is taken off the lease**, and so is its absolute value if it is negative. A lease has some 60 ms to spare, so a slow reading costs nothing, a pause or a step costs one round trip to the peers, and no clock can lengthen a lease.
The first reading must have ended before the grant was asked for, so the clock is also read every 100 ms. Its age is charged at 2%.

| Where the rule is applied | |
|---|---|
| In each query's decision | A second condition in five places, and mutable state inside the view |
| **In `Exposed`, which extends the view at each reading** | Queries, transfers, the fence for exports and the covers for mirrors all go by one field, as before. It costs a copy of the view for each reading |

Two things were found while writing it down. A hostile grantor could name an ask from before the oldest reading, and so make the clock useless: a grant now ends at most 4 s and a lease after its ask.
And a timekeeper on the site's own machine would be paused with it, so that address is refused beyond loopback.

NTP servers limit their clients. All threads share the requests, at most 5,000 a second. A server that leaves half of them unanswered gets a rest of 1 to 16 s, and a kiss-o'-death one of 64 s, or for good.
A stock chronyd with `ratelimit` sends no kiss, and still answers a quarter of the requests, so counting only silence would have kept the site hammering it.

## A pause that the clock missed

A renewal already says when its sender heard our ask, and when it was sent. If a peer has seen more time between two of those moments than we have, we stood still. Delays cannot feign that, and three sites must show it.
The site then asks its peers for good, which a file in its folder carries over recoveries. That holds for `never_paused` too. It comes after the stale answers of that pause, and spares only the later ones.

## Asking at once

With no clock, an ask used to wait for the next renewal, and its grant for the grantor's next: 60 ms in all. Now waiting queries cause an ask every 8 ms, and each is granted at once.
Those grants have no length, so they promise nothing and cannot hold up an update. They cost up to 125 more messages a second in each direction, and only while queries wait.

## Figures

[`experiments/paused-guest/run`](../experiments/paused-guest/run) stops a real site in qemu, saves a name elsewhere, and asks the guest for it over UDP and TCP as it wakes.
In every other pause its peers' packets are lost until 0.2 s after it has woken, and it may then refuse.

| Way | Pauses | With a stale answer | Right replies, and refusals |
|---|--:|--:|---|
| A stock chronyd as the timekeeper | 100 | 0 | 855, 245 |
| The peers | 61, and 46 in a second boot | 0 | Not counted |
| `never_paused`, as the control | 10 | 1, with all 11 replies | 99, 0 |

The control's stale answers came in its first pause. Its peers showed it that pause, and it asked them from then on.
The run with the peers was to have 100 pauses. After 61 the guest gave no 20 answers in a row for four minutes, while the machine's load was over 110. The script kept no log of that.
The second run ended in the same way, with 9 answers in four minutes. At a load of 150 to 300 its peers found the guest silent for up to a minute at a time. We take the emulated guest to have been starved, and have not proved that.

On a crowded machine, with the `quick` profile, four sites 50 ms apart and 2,000 queries a second (`septet-lab bench`, one run each):

| `--clock` | A referral's p50, ms |
|---|--:|
| `shared`, which reads no clock | 0.19 |
| `timekeeper` | 0.29 |
| `peers`, with a round trip of 100 ms | 110 |

In the simulator at 25 ms between sites, no query for an unchanged name took over 60 ms with the peers, or over 2 ms with a timekeeper. Updates took 147 and 179 ms under all three.

## Not done

- No real hypervisor has run the host's clock, the udev rule or the units' lines for that device. No physical machine has run the test for one.
- NTP is not authenticated. NTS would close the path to the timekeeper, but needs certificates on the LAN.
- The room in a registrar's quota and the minute for which a replica trusts its roster still go by its own clock.
