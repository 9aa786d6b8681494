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
