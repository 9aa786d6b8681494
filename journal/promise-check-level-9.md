# The promises, checked at level 9

A model that wrote none of the code brought [the list](../crates/check/promise-list.md) up to date, recorded real processes under load and faults, and held each record against the list.
**No saved update was lost, no verdict was wrong, and no honest site, mirror or guard gave a stale or forged record.**

## The list

It has the new rows U6 and D96 to D106. These promises had become weaker since release 0.2.0:

| Promise | What had changed | The list now |
|---|---|---|
| D47 | The row had taken in the exception of limit 761 | Has the old words, and names the limit that breaks it |
| D69 | The pause of queries in an upgrade had grown from 3 s to 4 s | Has 3 s. The pauses that were measured are shorter, and the 3 s had been put back before this check landed |
| D70 | Upgrades site by site had been dropped | Has them. This release breaks the row, and the changelog gives the steps |
| D9 | Between continents, survivors refuse for over 3 s, which is a new known issue | Is unchanged |
| D38 | Three sites with empty witnesses wait for their administrators | Is unchanged. That wait protects B4 |
| D25 | A reply to `nsupdate` can wait 1.05 s, and a handover can then turn it into SERVFAIL | Is unchanged |
| D7 and D8, only with early fences | A query could wait 15 D + 670 ms, and be refused if the waiting room filled | Is unchanged. Early fences are not merged |

The documents contradict each other here, as they did in 0.2.0:

- D28 and SECURITY.md give a `fresh` guard every saved update, and D10 allows an older SOA only at a site. docs/guard.md promises the first only outside an outage, and lets a guard's marked denial carry an older serial.
- D31 has a guard give up after 1.5 s. docs/guard.md allows 4.8 s on the map.
- SECURITY.md says that the 2 s hold under any attack. docs/latency.md leaves stuffed blocks out of that bound.
- D9 and SECURITY.md have survivors serve after 3 s, and the README's known issue 120 has up to 3.6 s.

## The recorder

It is the recorder that checked release 0.2.0, and is not part of this repository. Seven sites, three mirrors and two guards each have a network namespace, with real TCP, witnesses and `never_paused = false`.
The port added these things:

- A hostile site pins a program that starts the replica of `septet-lab`, so hostile sites now run beside witnesses, mirrors and the real default.
- After the third acknowledgment of an update that was sent to all sites, every site, mirror and guard is asked at once. The serial must then be above all that were shown before the update was sent.
- In the fault `sudden`, two sites trail, all but three or four vanish at one moment, and the survivors may crash at that moment too.
- Every order is proposed with its condition. A refusal by `propose` must fit the model, and one for a changed value needs a change.
- The limits on a query's wait follow the table of delays by the formulas of 0.2.0. At 25 ms they are as before.

The checker caught all nine planted violations. With `--no-fences` at every site it reported 14 broken checks of safety, among them 436 denials of saved names.

## The runs

*Map* is `--table world.csv`, and *quarter* the same with a quarter of its delays. The gangs are:

- A: `1=replay,forge-referral,equivocate,false-ack 2=false-lease,bad-shares,withhold,bad-dealing`
- B: `1=grind,revoke,slow-fence 2=equivocate,withhold,false-lease`
- C: `1=equivocate,false-lease 4=equivocate,withhold,false-lease`

A site is recovered every 25 s unless a row says otherwise. Commits `310a893f` and `2523961f` have early fences, and `3eeeeb68` is the newest without them. The programs of `310a893f` and `c82489b3` were of the profile `quick`.
The last column counts late verdicts, refused or marked queries, and late replies. A star means that three clusters shared eight cores, which starved them.

| Run | Commit | Options of the recorder | Updates | Saved | Queries | Faults | Flags of time |
|---|---|---|--:|--:|--:|--:|--:|
| m1 | `75623379` | `--faults minor,major --seconds 40 --seed 91001 (map) --hostile 4=equivocate,false-lease` | 1,354 | 505 | 37,664 | 20 | 0 / 0 / 29 |
| m2 | `75623379` | `--faults none --seconds 60 --seed 91003 (map) --hostile A --roll` | 1,971 | 698 | 44,809 | 0 | 0 / 0 / 0 |
| m3 | `75623379` | `--faults restore,major,minor,disks --seconds 100 --seed 91004 --roll --genesis '--signature-lifetime 60s --serial-period 1s' --orders freeze,suspend,swap,back,soa` | 5,940 | 2,627 | 87,103 | 61 | 0 / 0 / 0 |
| m4 | `75623379` | `--faults sudden --seconds 100 --seed 91005 (map) --orders swap,tables --refresh 40s` | 1,938 | 668 | 81,320 | 60 | 0 / 0 / 0 |
| m5 | `75623379` | `--faults none --seconds 100 --seed 91006 (map) --hostile B` | 3,312 | 1,222 | 86,071 | 0 | 0 / 0 / 0 |
| m6 | `75623379` | `--faults power,sudden,minor --ext4 --seconds 100 --seed 91007 (quarter)` | 4,110 | 1,715 | 86,442 | 54 | 0 / 0 / 0 |
| m7 | `75623379` | `--faults chaos,flap,disks --seconds 100 --seed 91008 (quarter) --refresh 15s --toml 'never_paused = true'` | 4,263 | 1,564 | 93,841 | 118 | 0 / 0 / 0 |
| m8 | `75623379` | `--faults minor --seconds 50 --seed 91009 (map) --old 0.2.0` | 1,633 | 615 | 43,205 | 13 | 0 / 0 / 0 |
| m9 | `c82489b3` | `--faults restore,sudden,power,disks --ext4 --seconds 80 --seed 91010 (quarter)` | 3,415 | 1,237 | 78,685 | 42 | 0 / 0 / 0 |
| m10 | `c82489b3` | `--faults sudden,minor,major,restore,disks --new-witness --seconds 95 --seed 91020 (map)` | 2,438 | 825 | 78,336 | 50 | 0 / 52 / 0 |
| b1 | `c82489b3` | `--faults none --seconds 45 --seed 91006 (map) --hostile B` | 1,480 | 545 | 41,899 | 0 | 4 / 0 / 0 |
| n10 | `c82489b3` | `--faults minor,major,disks --seconds 100 --seed 91011 (map)` | 3,249 | 1,216 | 87,427 | 53 | 0 / 3 / 0 |
| z1 | `3eeeeb68` | `--faults sudden,minor,major,restore,disks --new-witness --seconds 95 --seed 91020 (map)` | 2,866 | 1,041 | 82,450 | 49 | 0 / 0 / 0 |
| z2 | `3eeeeb68` | `--faults none --seconds 60 --seed 91006 (map) --hostile B` | 2,080 | 725 | 52,445 | 0 | 0 / 0 / 0 |
| f1 * | `310a893f` | `--faults minor,sudden --seconds 100 --seed 91001 (map) --hostile 4=equivocate,false-lease` | 2,091 | 657 | 66,322 | 54 | 86 / 1,410 / 247 |
| f2 * | `310a893f` | `--faults none --seconds 60 --seed 91003 (map) --hostile A --roll` | 1,119 | 342 | 35,092 | 0 | 204 / 1,563 / 693 |
| f3 * | `310a893f` | `--faults restore,major,minor,disks --seconds 100 --seed 91004 (map) --roll --genesis '--signature-lifetime 60s --serial-period 1s' --orders freeze,suspend,swap,back,soa` | 2,233 | 750 | 64,630 | 55 | 45 / 568 / 181 |
| f4 * | `310a893f` | `--faults sudden --seconds 100 --seed 91005 (map) --orders swap,tables --refresh 40s` | 1,204 | 220 | 52,264 | 60 | 6 / 189 / 22 |
| f5 * | `310a893f` | `--faults none --seconds 100 --seed 91006 (map) --hostile B` | 1,819 | 629 | 53,586 | 0 | 286 / 2,729 / 1,498 |
| f6 * | `310a893f` | `--faults power,sudden,minor --ext4 --seconds 100 --seed 91007 (quarter)` | 2,464 | 926 | 61,745 | 55 | 19 / 1,586 / 3,190 |
| f7 * | `310a893f` | `--faults chaos,flap,disks --seconds 100 --seed 91008 (quarter) --refresh 15s --toml 'never_paused = true'` | 2,665 | 972 | 75,067 | 117 | 0 / 0 / 20 |
| f10 * | `310a893f` | `--faults minor,major,disks --seconds 100 --seed 91011 (map)` | 1,909 | 639 | 55,788 | 51 | 205 / 769 / 558 |
| f12 * | `310a893f` | `--faults none --seconds 60 --seed 91013 (map) --hostile C --toml 'never_paused = true' --refresh 15s` | 1,626 | 509 | 40,680 | 0 | 64 / 1 / 130 |
| a1 | `310a893f` | `--faults none --seconds 45 --seed 91006 (map) --hostile B` | 1,514 | 549 | 45,137 | 0 | 0 / 0 / 0 |
| o10 | `2523961f` | `--faults minor,major,disks --seconds 100 --seed 91011 (map)` | 3,245 | 1,215 | 93,310 | 63 | 0 / 0 / 0 |
| All 25 | | | 61,938 | 22,611 | 1,625,318 | 975 | |

## What was flagged

| Run | Flag | Finding |
|---|---|---|
| Starred runs | Late verdicts, late and refused queries, and a few failed health checks, exports and connections | Starved cores, where the recorder itself was held up 9 to 51 times. With more room, the scenes of f5 and f10 had no flag (a1, o10). The others were not repeated, so they say nothing about time |
| m2, f2 | Stale or forged answers of the hostile sites themselves | Limit 40 |
| m8 | Safety, D96: 12 copies of saved updates were told to sign anew | Release 0.2.0 said that, before the upgrade |
| m4 | Safety: six marked denials of a guard had a serial that lacked a saved update | docs/guard.md allows that, and the check was new. It now leaves out a guard's marked denials, whose serial must still never fall |
| m1, m4 | A guard took 3.3 s, and lost one query | The port's first limit for guards on the map was below the documented 4.8 s, and that guard was killed while it held the query. Both are mended in the checker. The table has m1 as first judged |
| m10 | 52 refusals at a site that counted as sound | It was a third fault. Its secrets had been rolled back, and the recorder believed a status that called it sound for 2 s before it said `not-in-roster` |
| b1 | Four verdicts took over 2 s beside two hostile sites | The map is beyond the 100 ms for which the 2 s are proved. That breaks B13 and B14, and is a known limit |
| n10 | A guard lost three queries | It was killed 2.5 s later, within the time for which it may hold them |

`septet-check run --seed 1 --guard --kinds kill,kill-all,outage,recover,roll-back,split --lease-ms 438 --query-wait-ms 1612 -- --delays deploy/world.csv` ran on `3eeeeb68`, with 4,190 updates and 135,929 answers.
It found no violation of P1 to P4, and **failed on time**, with 786 late outcomes and 12 gaps. It shared its cores with two other clusters, and its recorder was held up 127 times, for up to 2.7 s. It was not repeated on idle cores.
Two runs with all kinds, on `2523961f` and `c82489b3`, were ended for lack of time before they were judged.

The moves `hide-early` and `fake-early` exist only in the simulator. Four plans with them, on the map with seed 7, kept every promise. On real processes, `slow-fence` and `false-lease` hide and fake those reports.

## Not covered

`sync`, NOTIFY, a guard's IXFR, rescues, steps of the clock, slow flushes, machines that are paused with their clocks, three or more empty witnesses, unfit volumes, an upgrade to the final code,
four or ten sites, zones of over a few thousand names, and more than about 60 updates a second. Each scene ran once for each commit.

## A registry's full load

`septet-lab larkspur --seconds 240 --scale 1` ran once on 3eeeeb68, built in the profile `ci`: 4 million names, two hostile sites, 20 recoveries and a kill.
All 72,000 updates were saved, in 55 ms at the median, 244 ms at the p99 and 760 ms at most. None of 139 million answers was wrong or stale.
Builds and tests shared the 32 cores, and the load itself lagged by 512 ms at the p99. So these times, and the 3.2% of queries that were lost, cannot be compared with those of a quiet machine.
