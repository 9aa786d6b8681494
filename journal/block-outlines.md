# Large blocks over real TCP, and outlines

## The problem

[Larger blocks](block-size.md) are enough in the simulator and through the lab's proxy, which have no congestion control. But a leader sends a round trip's updates at once, and then little for six views.

`experiments/block-transport/over-tcp` puts the lab's links between sites on the kernel's TCP, with packets of 1,500 bytes that a program delays by the map. `ss -ti` there showed what BBR does.
It never leaves its first phase, and paces at 2.89 times the best rate that it has seen, which is about one burst in a round trip. So the largest burst takes a third of a round trip or more, whatever its size.
Timeouts allow 60 ms for all that is not distance.

## Options

1. **Whole blocks only.** `experiments/block-transport/whole-blocks.patch` restores this.
2. **Digests in place of updates,** and a voter asks for those that it lacks. Not built: a registrar that sends only to the leader would add a round trip to an honest view, which then times out.
3. **An outline of digests first, and the whole block right behind it.** The voter takes whichever is complete first. In the worst case it is option 1 with a tenth more bytes.
   By our reading the whole block also keeps BBR's rate high, so the outline passes quickly.
4. **Option 3, and execution begins when the block is accepted,** not when it is notarized. Otherwise round 1 of signing is late by the time that execution takes.
5. **The next leader streams its updates ahead,** and its block names those. Not built. It would not depend on registrars sending to all sites, but needs a cache for each peer, and a repair when a link is made anew.

A digest has all its 32 bytes. Shorter names would need another index in the mempool, and an outline is already shorter than one round of signing.

## Measured

    experiments/block-transport/over-tcp septet-lab bench --delays deploy/world.csv --size 20000 --qps 0 --refresh off --updates 2000 --seconds 15

One run each, on 10 virtual cores of an overloaded machine. Each pair of options 1 and 3 ran back to back. Times are in ms, and the stages are the replicas' means. Reno stands in for CUBIC, which this kernel refuses in a network namespace.

| Links | Option | p50 | p99 | Slowest | Waiting | Ordering | Signing |
|---|--:|--:|--:|--:|--:|--:|--:|
| BBR | 1 | 1,034 | 2,368 | 2,525 | 367 | 313 | 164 |
| BBR | 3 | 906 | 1,632 | 1,800 | 285 | 285 | 133 |
| BBR | 4 | 852 | 1,708 | 1,881 | 295 | 257 | 84 |
| Reno | 1 | 1,240 | 2,531 | 2,827 | 360 | 315 | 216 |
| Reno | 3 | 1,046 | 1,767 | 1,927 | 288 | 286 | 140 |
| The lab's proxy | 3 | 795 | 1,092 | 1,199 | 245 | 249 | 105 |
| The lab's proxy | 4 | 1,232 | 2,027 | 2,270 | 345 | 335 | 141 |
| The lab's proxy, later, with other gains too | 4 | 618 | 848 | 926 | 154 | 215 | 65 |

The noise is as large as the gains: in the last row but one, assembly, which no option touches, took 75 ms and not 28. So the gain of option 4 rests on its reasoning and on the stage for signing.
One run of option 1 with BBR, 400 registrars and 3,000 updates a second left 18% unsaved, on cores that other jobs were using too.

## The choice

Option 4, for blocks with over 16 kB of updates between sites whose round trip exceeds the slack. A rebuilt block must have the digest that the leader's vote names, and is then judged like any other.
It costs a tenth more bytes from the leader. A hostile leader can have a block executed in vain without getting it notarized, but not right after another failed view.

`far_voters_finalize_a_large_block_from_its_outline` loses every large block in a simulated cluster. False outlines are covered only by unit tests: the lab's hostile sites send none, so that they still withhold what they mean to.

## Open

- **Over real TCP the p99 is not under 1 s.** Every ten seconds BBR cuts a connection to four packets for 200 ms and a round trip. We saw ten connections in that state at once. A larger `--slack` would keep views from timing out, and is the case `tcp-slack` of `experiments/block-transport/run`, which was not run.
- One update that a voter lacks makes it wait for the whole block. Registrars' connections went through the proxy here, and lost nothing.
- Each site forwards a notarized block to the sites whose votes it lacks, and on the map those are always the two farthest. By our count that is about 4 of the 10 kB that an update costs between all sites.
  Forwarding later, or only the outline, would break step 1 of [the bound](../docs/latency.md).
