# The targets of release 0.1.0, met and missed

These targets were set at commit `9c93cd50`, for a registry of 20 million delegations with sites on five continents. *The map* is [deploy/world.csv](../deploy/world.csv), and ratios are to that commit.
Each figure links to its method. *One machine* has 32 cores without AVX-512 IFMA for all seven sites and the load. A feature counts as met if it is built and has tests. All reviews were by language models.

## Updates

| Target | Result | Figure |
|---|---|---|
| The map, 10,000 a second for a minute, p99 under 1 s | **Missed** in one run of four, with the lab's delays | [890, 875, 4,088 and 965 ms][map]. The last two are of the released code, on busy hosts |
| The same over real TCP | Met with large packets | [942 and 957 ms][seven]. With packets of 1,500 bytes the first seconds take up to 2.5 s |
| Two sites are killed at that peak: all within 2 s | Met with the lab's delays | [1.25 s][map] |
| The same over real TCP | **Missed** in one run of two | [1.75 and 2.05 s][seven], with large packets |
| One key moves a million names at 10,000 a second, others' p99 under 1 s | Met with the lab's delays | [11,100 a second, 756 ms][map], in one run |
| The same over real TCP | Met with large packets | [10,700 a second, 826 ms][seven], in one run |
| 10,000 racing attempts a second, 100 ms apart: every verdict within 2 s | Met, as far as measured | [All got one, and other updates took at most 0.72 s][map]. The attempts were not timed singly |
| The same in the promise check's `stampede` | **Missed** | [0.3% were late](last-check.md#the-second-check), on eleven cores |
| No delay, a million names: 18,000 a second without IFMA, p99 under 250 ms | **Missed** | [10,000 with 151 ms, and 11,500 at most][peak] |
| 30,000 with IFMA | Not measured | The quiet machine had none |
| Seven machines of 8 cores: 50,000 a second | **Missed** | [13,500][seven] |
| A third of the CPU at 3,000 a second | **Missed** | [0.64](#in-turn-with-9c93cd50) |
| 90 µs an update in large blocks, with IFMA | **Missed** | [158 to 172 µs](client-threads.md) |
| At 300 a second: half the CPU, and a p99 of 20 ms | **Missed** | [0.64, and 23 ms](#in-turn-with-9c93cd50) |
| A p99 of 165 ms at 25 ms one way | **Missed** | [172 ms][updates] |
| A p99 of 720 ms on the map with no fault | Met at 300 a second | [684 ms, and 760 at 3,000 a second][map] |
| The full load: p99 of 50 ms | **Missed** | [92, 71 and 69 ms][full] |
| The full load: under 0.1% of queries lost, and 8 cores idle | **Missed** in one run of three | [None lost and 9.1 idle; on a busy host 0.3% and 7.9][full] |
| Offered twice and five times its best, it saves 90% of that | **Missed** | [Just under 90%, and 74%](#overload-and-floods) |
| Meanwhile referrals' p99 is under 10 ms, and times are usual 3 s later | **Missed** | [150 and 33 ms; 7 and 10 s](#overload-and-floods) |
| A script of 10,000 updates in 5 s | Met | [0.9 s][updates], with `--parallel` |
| Half the CPU for the first signing | **Missed** | [0.63](#in-turn-with-9c93cd50), loading included |
| Bounded memory for ten minutes at these rates | Met in part | [Execution alone at the full rate, and a cluster at 4,000 a second](memory-for-updates.md) |
| Two designs for larger blocks, a new bound for hostile leaders, and a table for sizing | Met | [Sizes](block-size.md), [outlines](block-outlines.md), [the bound](../docs/latency.md#the-size-of-a-block), [sizing](../docs/sizing.md) |

## Outages, denials and ordinary faults

| Target | Result | Figure |
|---|---|---|
| Four stock resolvers work with three or four sites left | Met | [Denials keep an SOA](older-soas.md), with [three exceptions][two] |
| BIND and PowerDNS fail under 2% of lookups as an outage begins | **Missed** | [Up to 9% and 38%](../docs/serving.md#the-first-seconds-of-an-outage). BIND meets it in seven cases of eight, and PowerDNS in four |
| No denial waits while the serial stays | Met | [0.05% take over 5 ms, as of referrals](bug-393-denials-wait.md) |
| Renewal makes under 2% wait, at any size | Met up to 160 million names | [1.3%](bug-393-denials-wait.md). At the pace of a billion names it is 25% |
| A flooded site gives 90% of its answers while updates flow, and refuses none | Just met | [90%](#overload-and-floods), and [77 to 88% on a busy machine](bug-394-cost-of-waiting.md) |
| With a serial period of 3 s, under 6% wait on the map and 2% at 25 ms | Met | [5.0% and 1.3%](../docs/serial.md) |
| On the map, all updates within 2 s while two sites are paused or cut off, and return | Met on seven machines | 1.6 s at 300 a second, and 1.8 s at 3,000. [Not on ten shared cores](ordinary-faults.md) |
| Sound sites refuse no query meanwhile | **Missed** once | One stood still for 1.7 s, which is not diagnosed |
| A p99 under 2 s with 1% packet loss | Met at 300 a second, **missed** at 3,000 | 1.28 s and 4.0 s |
| On four cores, the end of an outage costs no refusals | **Missed** | [A tenth are refused for 2 s](bug-70-dark-under-overload.md) |
| Two hostile sites on the map: toward 2 s | **Missed** | [Nothing was gained](ordinary-faults.md) on 2.65 s |
| Operators can change the table of delays | Met | [`set-delays`](set-delays.md) |

## Recovery, at 20 million delegations

| Target | Result | Figure |
|---|---|---|
| Peak memory in a warm recovery: 1.25 times the usual | Met | [1.11][seven] |
| It writes under 5% of the zone | Met | [1 to 4%][seven] |
| 0.05 TB written in a day, at 10 updates a second | Met by extrapolation | [0.04 TB, from 200 s on 2.7 million names](segments.md#figures) |
| A warm recovery in 20 s | Met, except around a peak | [8 to 18 s, and 15 to 44 s then][seven] |
| From a restart to the first answer in 8 s | Met, except after a peak | [4 s, and 18 s then][seven] |
| A cold recovery in 30 s, with two sources lying | **Missed** | [53 s][seven], in Sydney |
| 0.9 of the answers per CPU-second | Met at 1.25 million names | [1.01 and 1.07 times those of `9c93cd50`](segments.md#figures) |
| 15 flushes a second when idle | **Missed** | [37](block-cost.md) |
| Imports, exports and transfers take little more memory than the zone | Met | [1.2 to 1.4 times, and nothing for a transfer](streaming.md) |
| The whole job at once: the map, full query load, two hostile sites and 10,000 updates a second | **Missed** | [All were saved in three runs, but the slowest took 2.3 to 2.4 s][seven] |
| One site with 100 million names, or as many as the disk holds | Met in part | [A store of 56 million](../docs/sizing.md), and [what would stop 160](segments.md#what-would-stop-160-million-names) |

## Mirrors and guards

| Target | Result | Figure |
|---|---|---|
| Mirrors keep their site's promises, and serve stock secondaries | Met | [The design](mirrors.md), and [transfers](mirror-primaries.md) |
| 90% of a replica's answers per CPU-second | Met | [1.4 to 2 times][queries] |
| Twice those of Knot and NSD | **Missed** | [1.4 to 1.7 times][queries]. A bare echo does not reach twice either |
| A mirror adds under 1 ms to a referral's p99 | **Missed** | [1.8 to 2.9 ms][queries], of all queries |
| 100 mirrors cost a replica under two cores, and updates under 10% | Met | [1.05 cores; 21 or 22 ms against 21][queries] |
| Answers grow in a straight line to 5 million a second | Met | [5.3 million from 16 mirrors][seven] |
| A guard gives 50,000 answers per CPU-second | **Missed** | [40,000][queries], from 17,300 |

## Keys and a registry's daily work

| Target | Result | Figure |
|---|---|---|
| Algorithm 13 as a threshold key, rollovers, and moving in and out | Met | [The signing](threshold-p256.md), and [the keys](zone-keys.md) |
| Algorithm 13 costs at most 1.5 times the CPU at 3,000 a second | Met | [1.15][updates] |
| The 2 s hold with it wherever they do with 15 | **Missed** on ten cores | [2.08 s against 1.61](p256-speed.md) |
| A rollover of 4 million names: p99 within twice the usual, and memory within 30% | Not measured | [With a million: 1.8 times, and 27% at one replica of four](zone-keys.md#a-rollover-under-load). The others took more, from a bug that has been fixed since |
| Roles, holds, locks, the brake and lasting counters | Met | [Holds](holds-and-the-brake.md), [counters](lasting-counters.md) |
| ldns and Knot accept the ZONEMD | Met in part | [They accept the digest](zonemd.md). The record is unsigned, so checks that also want its signature fail |
| `sync` does no harm with a file that was cut short | Met for exports and sorted files | [A cut of under 5% of an unsorted file can pass](../docs/sync.md) |
| `sync` changes 2% of 4 million names in a minute | Met from a zone file, **missed** from an export | [41 and 69 s](../docs/sync.md#how-long-it-takes) |

## Right answers

| Target | Result | Figure |
|---|---|---|
| A site without a lease refuses within 2 s what another proves stale | Met | [Bug 370](bug-370-stale-leftovers.md) |
| One old disk never makes a wrong answer | Met, with one exception | [Bug 372](bug-372-one-old-disk.md), and [510](bug-510-snapshot-before-a-restart.md), which a later check found. The exception is a witness that has missed votes ([402](witness.md#votes-that-wait)) |
| A site with a sound witness never votes or answers from an old disk | Met, with two limits | [Bug 373](bug-373-three-restored-sites.md). 402 and 511 are [below](#promises-that-can-still-be-broken) |
| A second founding starts from the newest version, and units wait for the clock | Met | [Bug 366](bug-366-second-founding.md), [bug 27](bug-27-expired-takes-effect.md) |
| A backup or signed zone file that is cut short is refused | Met for backups | [Some cuts of other files cannot be seen](bug-374-cut-files.md) |
| Nothing unloadable or unshown is signed, and the import and status tell the truth | Met | Bugs [375](bug-375-unloadable-records.md), [376](bug-376-names-without-records.md), [377](bug-377-unshown-effects.md), [378](bug-378-silent-import.md) and [379](bug-379-status-hides-an-outage.md) |

## The code, the checks and the release

| Target | Result | Figure |
|---|---|---|
| Imports run one way, with unchanged behaviour | Met | [Equal fingerprints in 204 runs](layout.md). Some coined names remain |
| All that `9c93cd50` stored opens, and its clients still work | Met | [Fixtures, and an upgrade under load](upgrades.md) |
| A clean release build takes a third less CPU | **Missed** | [19% less](#the-build), and twice as long on the clock |
| One crate's tests in a minute after an edit | Not measured | |
| `./test` in 12 minutes | **Missed** | [21 minutes](build-time.md) |
| An independent check of the final code, with 10,000 new seeds and the fuzzers | **Missed** in the number of seeds | [1,267 seeds, the runs and their failures](last-check.md) |
| A README under 1,200 words, and a threat model of about 1,500 | Met | 1,174 and 1,420 |
| Half the 53 commands and 35 files for four sites | Met | [26 and 16](shorter-deployment.md), and 8 lines of text |
| A licence, a changelog and a Debian package | Met | [A first deployment from it](bug-550-first-deployment.md) |
| Each command timed on an untuned zone, and the worst gap mended | Met | [Long orders on the map, from 560 names a second to 1,500](commands.md) |

## Promises that can still be broken

The numbers are those of [the open bugs](../docs/known-issues.md) and [the limits](../docs/limits.md), which give each case's exact conditions. [SECURITY.md](../SECURITY.md#the-promises) has the promises.

| Promise | What breaks it | Cases |
|---|---|---|
| **P1**, no forgery, and **P4**, the secret key | Nothing is known with two hostile sites. No outside cryptographer has reviewed the scheme | |
| A resolver gets true, current data | Without a guard, one hostile site forges referrals and replays old records | 40 |
| **P2**, a saved update is never lost | Three or more sites are restored without witnesses, or five with their memory and clocks | 23, 24, 373 |
| | A cluster that was founded again is lost too | 366 |
| A saved update is never denied | Two or more restored sites, or a witness that has missed votes | 372, 402, 511 |
| | Hostile sites beside a third fault | 9 |
| | A machine that is frozen with its clocks | 25 |
| | A site that a rescue did not reach | 127, 371 |
| **P3**, the serial never falls | Hostile sites beside a third fault, or the cases of P2 and of a rescue | 9, 127, 176, 366 |
| Updates keep their order, and expired ones have no effect | A client that does not wait, or wrong clocks | 27, 31, 100, 396 |
| Signatures are valid | A stop that outlasts them | 60 |
| **P5**, an update is saved within 2 s | Over 100 ms between sites, with hostile sites or at a peak | 54, 125, 450, 454 |
| | Too few cores, too little memory, slow disks, or thin or lossy links | 22, 57, 70, 181, 246, 392, 455 |
| | Many overlapping updates, or full quotas | 32, 102 |
| | A third fault, or its aftermath | 43, 49 |
| | Three lost vote journals, or a rollback. Updates then stop until a rescue | 24, 96, 352 |
| | Clocks that were wrong or stepped | 21, 26, 98, 215, 233, 234 |
| **P5**, three sites still serve | An outage at an awkward moment, or after a rollback | 9, 71, 91, 116, 151, 173, 364, 380, 420, 461 |
| | Denials without an SOA, and an outage's first 2 s | 120, 176 |
| Queries are answered in time | Stalled links, too few cores, a returning site or a far guard | 58, 70, 123, 124, 340 |
| An update gets a verdict | It has expired, or was sent to one site only | 121, 272 |
| A recovery removes an intruder | The intruder also takes clean candidates, or has a seal from before a rollback | 41, 111, 221, 236 |

## Runs that are recorded only here

All were on machines like that of [the figures of 0.1.0](earlier-figures.md#the-manual-before-030).

### In turn with 9c93cd50

`f608172a` and `9c93cd50` ran alternately on one machine, and the ratios above are from these runs. [The released code's runs][updates] fell in minutes in which the host was busy, and took 11%, 9% and 13% more CPU.
It also writes segments during the first signing, which `f608172a` did afterwards. One more run each of `300` and `3000`, on another machine and undisturbed, had a p99 of 24 and 99 ms and took 46 and 63 s of CPU.
Whether those 7 to 8% are due to the code or to that machine is not known.

| Case | p99, ms | At `9c93cd50` | CPU, s | At `9c93cd50` |
|---|--:|--:|--:|--:|
| `300` | 23, 23, 23 | 27, 28, 28 | 44, 41, 43 | 69, 65, 67 |
| `3000` | 93, 90, 100 | 104, 100, 101 | 59, 57, 59 | 94, 88, 91 |
| `signing` | | | 213, 201, 215 | 352, 321, 330 |

### Overload and floods

`septet-lab bench --size 50000 --registrars 100 --qps 10 --refresh off --seconds 12` ran once at each rate, at `6c9e1475`. A probe sent 700 queries a second, and one more registrar sent updates in turn.
The best that this machine saved in a short run was 14,570 a second. The load's senders go on trying for 10 s after it ends.

| Offered | Saved a second | Referrals' p99, ms | Referrals refused | That registrar's slowest update, s | Usual times again after, s |
|--:|--:|--:|--:|--:|--:|
| 30,000 | 13,060 | 150 | 0.2% | 0.9 | 7.4 |
| 75,000 | 10,760 | 33 | 0.3% | 3.6 | 10.0 |

[The flood of random names](bug-394-cost-of-waiting.md) ran six times each way, at a site with two cores on the map. It gave 304,000 to 325,000 answers a second with no updates, and 271,000 to 299,000 with 300 a second.
The ratio of the means is 90.2%. None of the probe's queries was refused.

### The build

`cargo build --release --locked --bin septet --bin septet-lab` took 1,529 CPU-seconds and 366 s on the clock. That of `9c93cd50` ran beside it, and took 1,887 and 186.
Alone, the released code took 1,389 and 322. The code has grown since [30% were gained](build-time.md).

[updates]: earlier-figures.md#updates-1
[map]: earlier-figures.md#between-continents
[peak]: earlier-figures.md#the-highest-rate-and-overload
[seven]: earlier-figures.md#seven-machines
[full]: earlier-figures.md#a-registrys-full-load-2
[queries]: earlier-figures.md#queries
[two]: ../docs/limits.md#at-most-two-sites-are-faulty
