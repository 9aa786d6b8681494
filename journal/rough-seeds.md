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

`rough_seeds_keep_every_promise` plays four fixed ones. The tests draw no new ones, because about one in forty fails for time.

## The runs

About 550 seeds were run, on commits from 112871e to ff039a3. Thirteen failed, **all at 80 ms and all for P5**. None lost an update or gave a stale answer. The seeds are given less 35,000,000,000.

| Seeds | What happened |
|---|---|
| 75, 131, 1048, 1061, 1100, 1152, 2075, 2114 | An update missed the 2 s, with 1% loss on all links ([bug 22](bug-22-packet-loss.md)). The logs of the first four were read: views timed out beside two faults, or just after an outage |
| 2100 | A site refused for half a second, after a link had stalled again and again ([bug 58](bug-58-refusals-beside-two-hostile-sites.md)) |
| 3000 | An update took 2.2 s. Two hostile leaders in a row used about 600 ms each, probably of timeouts that an earlier loss had lengthened ([bug 43](bug-43-long-timeouts.md)) |
| 3035 | An update took 2.03 s during a resharing beside two hostile sites, also with 1% loss on all links ([bug 22](bug-22-packet-loss.md)). Two honest leaders' blocks reached some voters four delays late, as a lost packet does, and their views timed out |
| 3034 | A restarted site of four did not vote for 3.3 s, and refused meanwhile ([bug 160](bug-160-vote-waits-for-a-poll.md), since fixed) |
| 3097 | A site of four refused for 0.6 s just after a handover, with 1% loss and gateways ([bug 161](bug-161-handover-to-a-restarted-candidate.md)) |
