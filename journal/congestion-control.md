# TCP's congestion control on the links between sites

## The problem

[Between continents](separate-machines.md#between-continents), with two sites killed, updates took 2.26 s where the simulator gives 1.34. The debug log of a second run showed
honest leaders' views timing out every ten seconds, though almost no packet was lost. With two sites down every link is needed, and a view's timeout allows
60 ms beyond the delays. Blocks came 200 ms late and more. The simulator and the lab's proxy have no congestion control, and these machines used BBR.

## The measurements

Commit dbf4f22, on seven machines with the delays of `deploy/world.csv`, at 300 updates a second, with rolling recovery. One run each, of about a minute.
Times are in ms, from Washington. The runs with 1,500 bytes were on three sets of machines, whose speeds may differ.

| Fault | Packets | TCP | p50 | p99 | Slowest | Honest views that timed out in Washington | Check |
|---|--:|---|--:|--:|--:|--:|---|
| None, for 28 s | 1,500 | BBR | 754 | 993 | 1,106 | | |
| | 1,500 | CUBIC | 759 | 958 | 1,032 | | |
| Frankfurt and London killed | 60,000 | BBR | 960 | 1,890 | **2,375** | 6 | Failed |
| | 60,000 | CUBIC | 963 | 1,250 | 1,541 | 0 | Passed |
| | 1,500 | BBR | 973 | 1,801 | **2,238** | 12 | Failed |
| | 1,500 | CUBIC | 978 | 1,305 | 1,531 | 0 | Passed |
| | 1,500 | CUBIC, with `tcp_slow_start_after_idle=0` | 981 | 1,371 | 1,545 | 1 | Passed |
| Each site loses 1% of what it sends | 1,500 | BBR | 1,091 | 2,827 | 3,238 | | Failed |
| | 1,500 | CUBIC | 19,496 | 42,704 | **42,906** | | Failed |
| | 1,500 | CUBIC, with `tcp_slow_start_after_idle=0` | 17,032 | 39,600 | **39,639** | | Failed |

Every failure was one of time: no saved update was lost, and no unmarked answer was stale.

- **BBR** spaces its packets by the rate that it has lately seen, and every ten seconds it nearly empties the link. A link that is mostly idle and then carries a block
  suits neither. That is our reading: we captured no packets.
- **CUBIC with loss** carries about 100 kB/s on such a link, by the usual formula for 1% and 200 ms, and lease messages wait behind blocks and updates. The recorder got only
  22 updates a second out, and all sites marked their answers, a third of all or more. With BBR none was marked.
- **Queries suffered too.** On a network that is far slower than its setting a query may wait for its lease, which on this map is for 4.5 s. For tens of seconds, up to 82% of a site's
  30,000 queries a second had no answer within 2 s. The rest, which we take for those that found the waiting room full, were answered at once, marked.

We first took the slow start of a successor's new links for the cause, since the first stall that we logged followed a handover. The runs with CUBIC had handovers too.

## The choice

Septet leaves the congestion control to the machine. Setting CUBIC on the links is one line, and would meet the target with two sites down. But it would turn
1% loss from 3 s into 43. [deploy.md](../docs/deploy.md) advises BBR between continents, as its worst case is the milder.

## What remains

- With BBR the 2 s do not hold on this map with two sites down. A larger `--slack` should cover its delays, and was not tried.
- Lease messages and votes share one connection with blocks and updates. A connection of their own would keep answers fresh when the other is full.
- A wait of 4.5 s is longer than many resolvers' patience. It has since been cut to 1.2 s, or to the usual limit where that is longer. That was not measured here.
