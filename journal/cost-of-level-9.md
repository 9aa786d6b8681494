# One live level and one witness file cost nothing between continents, and gain a little between near sites

These runs compare release 0.2.0 (304cc859) with the first commits of level 9, before any work on speed. Release builds took turns on a quiet machine of 32 cores, three runs each. Times are in ms.

## Updates at 300 a second

`septet-lab bench` with 20,000 names and no recoveries. The new program is 3eeeeb68.

| Median; p99 | 0.2.0 | Level 9 |
|---|---|---|
| `deploy/world.csv` | 592, 589, 588; 707, 701, 699 | 586, 585, 583; 699, 695, 694 |
| The same with `--clock peers` | Not run | 589, 584, 586; 701, 698, 696 |
| No delay | 28, 25, 23; 41, 38, 36 | 23, 20, 21; 34, 33, 32 |

The gain with no delay is probably the second witness file, which a vote no longer flushes. That was not measured by itself.

## A regression that was not one

One run of `septet-lab larkspur --seconds 240 --scale 1` gave a p99 of 272 ms, against 148 for 0.2.0, and lost 0.4% of the queries, against 0.001%. But the new program had been built for the tests, and the old one as a release.
So we ran release builds of both, with `--seconds 120 --scale 1 --seed 1`. The new program is ea2d1fd9.

| | 0.2.0 | Level 9 |
|---|--:|--:|
| Updates' median | 39, 37, 35 | 50, 30, 37 |
| Their p99 | 151, 162, 160 | 168, 127, 173 |
| The slowest | 297, 355, 332 | 317, 243, 261 |
| Queries lost, % | 1.9, 1.0, 1.0 | 3.7, 0.6, 2.3 |
| Replicas' CPU, s | 1,151, 1,183, 1,167 | 1,253, 1,176, 1,220 |

All 36,000 updates of each run were saved, and no answer was wrong or stale. The new program has both the best and the worst run, so these runs show no difference in the times.
Its CPU time is 4% higher at the median, which three runs cannot tell from noise. Both programs lose queries here, because the sites and their load nearly fill the machine, and each replica is replaced once a minute.
