# The rewritten update path on real processes

View timers, short leases, acknowledgments before the seal and sharing by cost were settled in virtual time, where computing is free.
These runs ask whether they hold on real processes, and whether anything is worse than at `0b12a65`, the last commit before them.

    experiments/update-speed/brief --seed N [NAME...]

Each run lasts 10 s, on a 32-core virtual machine (AMD EPYC) that ran all seven sites and the load. The zone has 20,000 delegations, or
100,000 in the first two rows. There were three such machines, A, B and C, whose hosts had other tenants: the cores waited up to 122 s
for them in one pass of the script. **In no run was an answer wrong, stale or marked.** Every measured update was saved, except where a row says otherwise.

## Against the commit before

The figures are the p99 in ms. `0b12a65` ran once on A and twice on B. The last column is of `44f5883` on C. Where it says B, it is of
`ff8fbd6`, before that was rebased over nine later commits.

| 300 updates a second, unless it says otherwise | Cores | `0b12a65` | `b5b6f6d`, on A | With the changes below |
|---|--:|--:|--:|--:|
| No fault | 16 | 72, 72, 62 | 39 | 59, 41, 44 |
| Larkspur's two hostile sites, from their first moment | 16 | 336, 297, 288 | 166 | 170, 158, 185 |
| Two sites run `slow-fence`, from their first moment | 16 | 415, 406, 417 | 193 | 196, 184, 190 |
| 25 ms apart; the target is 190 | 16 | 238, 243, 237 | 188 | 190, 186, 186 |
| 5,000 a second | 32 | 82, 120, 138 | 84 | **243, 173, 193** |
| 5,000 a second from one registrar | 32 | 1,160 to 1,612 not saved | 603, and rising | B: 356, 167, 160 |
| Beside a registrar that moves 30,000 names | 16 | 97, 89, 89 | 48 | B: 56, 55, 58 |
| The mover's time, in s | | 7.8, 7.9, 7.9 | 1,269 not saved | B: **13.4, 13.4, 13.4** |
| Cores of a replica, with no fault | | 0.69, 0.72, 0.64 | 0.66 | 0.72, 0.70, 0.75 |
| Cores of an idle replica | | 0.10, 0.10, 0.11 | 0.11 | B: 0.11, 0.11, 0.11 |

Two rows are worse. The mover is slower because an update costs at least 2 µs a byte, which makes an ordinary one about 650 and not 450.
**The tail at 5,000 a second is not explained.** The medians are alike, 56 to 62 ms against 52 to 66. Machine C took about 1.4 times as long to
build, and the two commits never ran on it in turn, so it may be the machine.

## Beside one hostile registrar

The others' p99 in ms. The target is twice the usual, which was 39, 39 and 39 on 32 cores.

| `--hostile-registrar` | `b5b6f6d`, 16 cores of A | `ff8fbd6`, 16 cores of B | `44f5883`, 32 cores of C |
|---|--:|--:|--:|
| `padded` | 59 | 63, 42, 40 | |
| `heavy` | 69 | 58, 43, 42 | |
| `fat` | **84** | 45, 43, 41 | |
| `fat-singly` | **83** | 57, 51, 45 | |
| `long-lived` | 51 | **91, 99**, 54 | |
| `wide` | **325** | **123, 125, 91** | 74, 72, 74 |
| `deep` | **347** | **83, 82, 80** | 64, 65, 65 |
| `lookups` | **551** | 73, 74, 71 | |

So the target needs about four cores for each replica beside `wide` and `deep`. `long-lived` missed it twice on 16 cores, and was not run on 32.

## Sustained attack

3,000 updates a second, 25 ms apart, on 32 cores. The figures are the slowest update in ms, and the target is 800.

| Two sites run | `b5b6f6d`, on A | `44f5883`, on C |
|---|--:|--:|
| `stuff` | 515 | 499, 490, 474 |
| `starve` | 223 | 272, 246, 259 |
| `grind,slow-fence` | **813** | **854, 902, 871** |

The last row misses. The [bound](../docs/latency.md) allows 60 ms for the sites' own work in a view. The probable cause is that the block after two
hostile views holds over a thousand updates, whose signing takes longer than that. It was not profiled.

## What was changed

- **What an update costs beyond 2 ms counts three times against its registrar's rate.** Large updates took 1.2 to 1.4 cores of each replica, and we
  infer that much of it was on the one thread that executes. Halving every registrar's rate would also halve an honest mover's. A higher price for each name would change the
  limits that voters enforce. Neither was built. Updates of a size between the ordinary and these were not measured.
- **A registrar may have 3.5 s of its rate waiting, and not 2.** The mover keeps 8,000 updates in flight, and the queue held about 4,500. The client offers
  those that were turned away again at 200 a second, while new ones take the free places, so some ran out of time. A client with more in flight than
  the queue holds can still meet that. The limit for all registrars together rose by half, and overload was not measured again.
- **A registrar that is alone gets three times the rate, and not twice.** Twice was about 4,750 updates a second.

Turning updates away has no rate limit. Beside `padded`, which is mostly turned away, a replica used at most 0.2 cores more than usual.
