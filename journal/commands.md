# Every command, on a zone that nobody had tuned to

All benchmarks use one kind of zone: flat, with short names and few name servers. A slow command could hide behind that. So each command was timed on a zone of another shape, and its output was checked.

    experiments/commands/zone 400000 && experiments/commands/run target/release found read write orders

Half of its delegations lie up to seven labels deep, below empty names of their own. They have 2 to 13 name servers, a third with glue of their own and a third with another delegation's, and up to three DS records.
300 registrars own them. The file lists all NS records first, and the glue last. With 400,000 delegations that is 980,000 names in the NSEC3 chain, 5.1 million records, 586 MB of text and 518 MB of state.

Each figure is one run of a release build of `f608172a`, with four sites and no added delay. The machine was busy with builds: the large zone had ten cores, and the small one four shared ones.
The large zone's first three rows are of the `quick` profile. No output was wrong.

| Seconds | 1,000 delegations | 400,000 |
|---|--:|--:|
| `registrar keygen`, `operator keygen`, `site init` | under 0.1 | under 0.1 |
| `genesis --bundle`, which imports | 0.14 | 17 (0.7 GB) |
| `up`, until the zone is signed and served | 3.3 | 38 |
| `up` again | 1.1 | 1.7 |
| `status`, the page, `/status`, `/metrics`, `site check`, `cluster-file`, `history` | under 0.05 | under 0.05 |
| `export --owners` | 0.08 | 3.3 (0.7 GB) |
| `export --zonemd` | 0.11 | 7.7 |
| AXFR to `kdig`, which itself needs most of that time | 0.07 | 12 |
| IXFR of 20,400 updates | 0.7 | 1.7 |
| `site recover`, and with `--cold` | 1.2, 1.3 | 1.8, 3.7 |
| `sync` of 2%, and back to an export | 0.3, 0.3 | 20, 25 (1.3 GB) |
| `update` of one name | 0.05 | 0.04 |
| 200 updates in turn, by `update` and by `nsupdate` | 5.6, 6.0 | 2.6, 3.8 |
| `update --parallel --receipts`, 20,000 deep names | 11 | 8.0 |
| `receipt verify` of those | 4.8 | 3.8 |
| `propose` and `approve` for a quarter of the names | 0.05, 0.02 | 2 to 4, 0.4 |
| `submit` of that: `move`, `lock`, `hold`, `release` | 0.1 to 0.2 | 15, 13, 19, 21 |
| `hold` of a name whose glue a sixtieth of the zone uses | 0.08 | 0.08 |

The import and `sync` spend their time in one thread that reads the file, at 35 MB a second.

## The worst gap: long lists between far sites

Nothing above grew faster than its input. But `submit` sent [two parts of a list at a time](holds-and-the-brake.md#lists), which had been chosen on loopback. On the map that gave 560 names a second,
a twentieth of what one registrar's updates get. A million names would have taken half an hour.

    experiments/commands/zone 12000 && experiments/commands/far target/release hold 10000 --delays deploy/world.csv

| Seconds for `hold` of 10,000 names, with seven sites | The map | 25 ms | No delay | Slowest update beside it, in that order |
|---|--:|--:|--:|--:|
| Two parts at a time | 17.7, 17.8 | 8.4, 8.2 | 4.3, 3.9 | 0.76, 0.27, 0.20 |
| A window of 2 to 16, which grows while parts take under 1.5 times the quickest | 10.1, 9.8 | 5.7, 5.2 | 3.8, 3.9 | 0.79, 0.46, 0.33 |
| The same, while they take under three delays more than the quickest | 9.1, 9.0 | 5.8, 5.8 | 3.8, 4.2 | 0.82, 0.32, 0.31 |
| Two at a time, and leaders put the orders last that an ancestor holds | 17.8 | | | 0.77 |
| **The last two together** | 6.7, 6.9 | 6.9, 6.1 | 3.8, 5.3 | 0.80, 0.36, 0.33 |

The sites of the last two rows were built with the `quick` profile, which understates their gain. A fixed larger window had been tried before, and made updates wait for seconds.
This one stays small where execution is the limit.

**A wrong guess:** that the window alone would give eight times the rate. Each leader proposed the four oldest orders, which were the very ones that its parent held. That did not show with two at a time.

**What remains.** That is 1,500 names a second, of which the first two seconds only open the window. A block holds four orders, so the map allows about 3,000. More would change a released limit.
If a list is submitted again, the parts that are done return at once, and the window then stays at two.
