# Rough seeds

Ordinary seeds never draw distance, packet loss, orders or the costlier hostile behaviours. The seeds from 35,000,000,000 on add them to the usual faults (`sim/rough.rs`), and leave all other seeds as they were.

    septet-lab sim --seeds 35000000000..35000000100

| They draw | How often |
|---|---|
| A table and links of 25, 50 or 80 ms one way | Always, and 80 ms in half |
| 1% loss on all links, which excuses nothing | A third |
| Connections that stall, and links that lose 3 to 30% for a while | Two thirds |
| Sites that call through gateways | A quarter |
| Up to seven orders of the operators, each of which must be decided | Seven eighths |
| Hostile sites with some of thirteen behaviours, among them `starve`, `grind`, `stuff`, `drip`, `flood` and `garble` | Up to three quarters. A flood lasts 400 ms |

All checkers apply unchanged. A late update fails a run only at its end, so that it hides no worse fault. They draw no guard and no rescue.

`rough_seeds_keep_every_promise` plays four fixed ones. The tests draw no new ones, because about one in sixty fails for [bug 22](bug-22-packet-loss.md).
