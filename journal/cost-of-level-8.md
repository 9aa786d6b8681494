# What the fixes since 0.1.0 cost

`experiments/figures/run BINARIES 300 "map-10000 --size 200000 --seconds 15"` ran three times for each commit, in turn, on 32 cores of an AMD EPYC. Each cell has an update's median, 99th percentile and maximum, in ms.

| Case | b0f4b3d2 | d71b1a3d |
|---|---|---|
| 300 a second | 15.0/24/32, 15.4/24/31, 15.9/26/36 | 19.5/30/63, 18.7/27/33, 19.5/35/104 |
| 10,000 a second on the map | 693/976/1226, 658/884/1039, 673/920/1054 | 673/913/1053, 678/918/1068, 866/1265/1441 |

Near sites need about 4 ms more, probably because each vote now waits for its witness. On the map two runs show no difference. In the third of d71b1a3d, the machine waited 101 s for its host's cores, against 3 to 27 s in the others.
All sites were on loopback, so these runs lack the wait that the fix of bug 25 adds to queries.

## With the witness's second file

The same runs, and `"map-300 --seconds 10"`, after the fix of [bug 990](bug-990-snapshot-from-before-the-upgrade.md):

| Case | b0f4b3d2 | e4cfa297 |
|---|---|---|
| 300 a second | 15.8/24/31, 15.1/23/28, 15.3/23/28 | 24.8/40/47, 21.1/30/35, 22.9/37/66 |
| 300 a second on the map | 575/706/749, 573/683/741, 576/697/743 | 585/716/759, 585/700/750, 587/702/756 |
| 10,000 a second on the map | 682/1027/1341, 646/899/1088, 655/882/1037 | 682/986/1115, 680/908/977, 692/949/1105 |

Near sites now need about 8 ms more than in 0.1.0, and those on the map 10 to 35 ms. The CPU time is the same within 8%. The seven witnesses shared the sites' one disk.

## Shortly before 0.2.0

The same three cases. The fixes after 568d3483 were not measured. No run had an unsaved or missing update, a wrong answer or a lost query.

| Case | b0f4b3d2 | 568d3483 |
|---|---|---|
| 300 a second | 16.0/26.5/36, 16.8/27.3/60, 15.3/23.9/34 | 21.2/30.4/38, 22.4/32.5/41, 20.2/29.6/38 |
| 300 a second on the map | 577/686/731, 578/688/746, 576/683/743 | 586/697/753, 583/708/746, 586/698/755 |
| 10,000 a second on the map | 666/1096/1397, 668/899/1029, 654/889/1046 | 798/1121/1268, 744/1047/1177, 690/931/993 |
| The replicas' CPU time in the three cases, s | 49/20/245, 54/24/244, 45/18/222 | 47/19/254, 51/17/241, 45/18/238 |
| The machine's wait for its host's cores, s | 28, 6, 4 | 60, 53, 8 |

By the middle run of three, the median rose by 5 ms between near sites, and by 9 ms on the map. At 10,000 a second it rose by 77 ms, and the p99 from 899 to 1,047 ms.
**The aim of a p99 under 1 s was missed in two runs of three,** and by 0.1.0 in one. Those are the three runs with the longest waits for the host, so these runs cannot tell its share from that of the fixes.
In the last pair, when the host was quiet for both, the median rose by 37 ms and the p99 by 42 ms. The CPU times overlap in every case.
