# The size of a block (bugs 390 and 391)

## The problem

A block could cost 500 ms, and an ordinary update was priced at 650 µs. So a block held 770 updates. With one block for each round trip, the map of `deploy/world.csv` carried 2,900 updates a second,
and near sites 15,400, on any hardware. A race of 10,000 attempts a second, 100 ms apart, left 22% of the other updates unsaved after 10 s.

The 650 µs were not work. They came from a floor of 2 µs for each byte, which protects thin links from padded updates. The other prices were from when a signature took 67 µs. It now takes 8 with IFMA and 28 with AVX2.

Whatever an honest leader may propose, a hostile one may too. So the capacity is also [the bound on hostile leaders' work](bug-57-costly-blocks.md).

## Options

| Option | Result |
|---|---|
| Multiply all limits by four | Not built. A hostile leader would pick the updates whose price is true, and get four times the time |
| Price each part at what it costs with AVX2 | **Taken.** An ordinary update is 170 µs, and a block holds 2,900. The bound stays 1 s of a core |
| Let the capacity grow with the delay | **Taken,** as 6 D. With two sites down a view on the map takes up to 330 ms, so 2,900 would be too few. The bound is unchanged up to D = 83 ms, 1.2 s at 100, and 1.97 s on the map |
| Charge a leader only for updates that the voter does not have waiting | Not built. Four registrars that send only to an honest leader would have its block refused |
| Let the capacity follow the size of recent blocks | Not built. It would give a bound in time on any machine. But voters that have just caught up lack those blocks, and a drop begins from an idle cluster |

Prices and capacity are rules of voters. Execution reads neither, so stored blocks execute as before.

## What else had to change

- **Bytes.** The floor is 0.5 µs a byte for updates under 1 kB, and stays 2 above. One key must get 3 MB a second for 10,000 moves, so a hostile one gets 4 MB a second too, where it had 0.75.
- **Thin links.** A block can now be 1 to 2 MB, which 80 kB a second does not carry within the longest timeout. So leaders keep to the former 256 kB while timeouts are long. That is by reasoning, and has only a unit test.
- **A registrar's rate** went from 1.5 to 2 cores, or 11,700 ordinary updates a second. Large updates count four times and not three, so they get the same time as before. A round of the fair queue is still about 60 updates.
- **The client's window** was a second of that rate. That would now be 11,700 updates, which a small cluster cannot save within their timeout. So it begins at 2,500, and grows while outcomes take under 1.5 s.
- **Quotas did not change.** The client signs for 120 s, so the default of 2 million outcomes covers 16,000 updates a second for one key, and the pool 66,000 for all. A key that signs for 300 s gets 6,600, unless its quota is raised.
- **A pledge's doubts** may be 8 MiB and not 4, since seven leaders may have more unsealed.
- **The lab's delay proxy** had four threads for each connection, or 9,600 for 400 registrars on the map. At 5,000 updates a second it alone took the median from 1.8 s to 4.9 and 5.6 s, and the load's CPU from 10 s to about 30.

One registrar's fullest block, priced at 160 ms, by `one_registrars_fullest_block_takes_few_signatures_and_bytes`. The time is for execution and assembly, in a lightly optimized build on an overloaded machine,
and with each SIG(0) checked alone at about 50 µs, where a replica checks them together at under 10. The prices come from [the earlier table](fairness.md#what-one-registrars-fullest-block-takes) and the cost of a signature. They were not fitted on a quiet machine with AVX2.

| Updates | How many fit | Time, ms | Signatures | Bytes to store |
|---|--:|--:|--:|--:|
| One new delegation with a DS | 941 | 104 | 2,689 | 659 kB |
| Refused | 1,850 | 152 | 20 | 75 kB |
| Padded to 16 kB | 5 | 3 | 22 | 4 kB |
| 64 new delegations with a DS | 19 | 44 | 3,471 | 830 kB |
| One new delegation, 101 labels deep | 18 | 68 | 3,322 | 915 kB |
| 150 prerequisites that deep | 26 | 86 | 21 | 4 kB |
| A TTL in a delegation of 15 kB | 1,176 | 95 | 20 | 294 kB |

## In the simulator

Computing is free there, and links have no congestion control. So this shows only that the design has room. One run each, of 2 to 6 s, with every update saved.
All but the last are from before leaders were [seated by their delays](set-delays.md), when the p99 at 300 a second was 787 ms.

    septet-lab sim --seed 1 --measure --log off --delays deploy/world.csv --registrars 400 --receipts --window-kib 1536 --updates 10000 --seconds 4

| | p50, ms | p99 | Slowest |
|---|--:|--:|--:|
| The map, 10,000 a second | 613 | 905 | 945 |
| Sydney and Sao Paulo killed | 654 | 1,017 | 1,076 |
| Frankfurt and London killed | 800 | 1,186 | 1,249 |
| Frankfurt and Sao Paulo `stuff` | 601 | 919 | 936 |
| They `starve` | 622 | 926 | 992 |
| They `grind` | 779 | 1,547 | 1,712 |
| 1 ms apart, 50,000 a second | 30 | 49 | 52 |
| The map, 15,000 a second from two uneven registrars | 606 | 754 | 788 |

## With real processes

**10,000 a second on the map was not reached, and not disproved.** All sites and the load shared 10 virtual cores with IFMA, on a machine whose load average was 70 to 140. Other jobs at times left a run 2 of those cores.
A replica took 210 to 350 µs for an update, so 10,000 a second would have needed over 15 cores. One run each, of 10 to 12 s, through the lab's proxy.

| Load | Saved | p50, ms | p99 | Slowest |
|---|---|--:|--:|--:|
| Four sites 100 ms apart, 10,000 attempts a second (bug 391). The times are the others' | All, and all 100,000 attempts had verdicts 0.53 s after the load's end | 651 | 808 | 1,010 |
| The map, 2,000 a second | All | 618 | 848 | 926 |
| The same beside two sites that `stuff` | All | 979 | 1,909 | **2,037** |
| The same beside a `wide` registrar | All | 1,972 | 3,052 | **3,379** |
| The same beside a `padded` one | All | 1,223 | 2,457 | **2,618** |
| The map, 6,000 a second, cores full | All, 7,200 a second at the end | 2,892 | 4,911 | **5,547** |
| The map, one key moves names. The times are the others' | 5,600 a second | 866 | 1,446 | 1,524 |

In the two runs with a hostile registrar the replicas got no more CPU time than without one, and assembly took five times as long beside `padded`, which changes nothing. So we suspect the other jobs, but that is not shown.
The promise check's `stampede` still broke its promises of time, with the cores 95% busy: 12% of its attempts were late.

## Open

[Seven machines](seven-machines.md) have since answered this, and the capacity beyond 100 ms [has grown](bug-450-two-leaders-down-at-the-peak.md).

**The question for a quiet machine of 32 cores:** does the work for a block of 1 MB fit the slack of 60 ms? For 2,200 updates, with 4,500 more under way, the voting thread took 8 to 12 ms to fill a block, 2 to 5 to check one, and 2 to 6 to review it.
Encryption and flushes come on top. On the starved cores, honest views with full blocks timed out, and each cost 300 to 500 ms. `experiments/block-transport/run BIN_DIR` has the cases.
If they time out there too, a timeout could grow with the waiting work. We did not do that, because hostile leaders would get the same time, and the 16 D leave none at D = 100 ms.

The prices assume one Ed25519 key. With P-256, or two keys in a rollover, a block of new names takes longer than its price.

## On a quiet machine

[earlier-figures.md](earlier-figures.md#updates-1) has the runs that ended. Six runs of a whole minute at 10,000 updates a second on the map did not: their time limits,
130 s on a million names and 230 s on 200,000, were too short for the final audit, so they gave no latencies. In the three on 200,000 names, at `4daf2342` on 32 cores without IFMA,
591,594, 592,494 and 575,221 of 600,000 updates had been saved when the load ended. So the first two were 0.8 s behind, and the third, whose host was busy, 2.5 s.
No answer was wrong or stale until then.
