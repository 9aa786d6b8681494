# Bugs 491, 500 and 512 to 515: backups that did not open, and other small faults

**Bug 491 was a wrong guess.** It said that a held name's DS record from level 6 could block a backup's import. But the old import, updates and today's check all ask the same of a digest.
The tests now hold a name with the oddest DS records that any of them takes, and its backup opens.

**Other backups did not open.** To try the whole kind, a test takes random updates and orders on seven names, some below others. After each 25 it exports the zone,
founds a cluster on that backup and compares the two. It also checks that `sync` finds nothing to change. Of 150 seeds, 24 made a backup that the import refused.
The import was right each time: orders had made a state that should not exist.

| Bug | What happened | Fix |
|---|---|---|
| 500 | `set-records` deleted the NS records of a registrar's locked name. The rest was written as a delegation all the same, so the zone had a leaf that was no delegation and had glue, or no records at all. That gave wrong answers, and the name lost its owner. The fuzzer of orders found it in the same hour | The name keeps its owner, its lock and its glue, as any other name without a delegation |
| 512 | The operators held `nic`, a name of the registry's without NS records, above the delegation `x.nic`. The hold took that delegation's records for those of `nic` | A hold needs an NS record at the very name |

After both fixes 450 seeds passed. The test runs two, of which one failed by each bug. Each bug also has a test of its own in the ledger.

One difference is allowed. An import gives the registry the name above its own addresses if a delegation uses one of them, also where the old cluster had no entry for that name.

## Found on the way

| Bug | What happened | Fix |
|---|---|---|
| 513 | An owners file could give a held name over 100 addresses of one host. Once served, those would stop BIND's transfers | The import refuses that, unless the file is an unchanged export |
| 514 | `sync` took an empty owners file. New names went to the key's own registrar, and with `--delete-held` every held name would go | It refuses one, as the import does |
| 515 | In a table of delays with semicolons and decimal commas, `1.200` was read as 2 ms | It is refused, unless another cell shows that points are decimal ones. `ping` prints three decimals, so not every such number can be refused |
| 384 | A founding's leap could land on the serial 0 | From level 7 on it lands on 1. At level 6 it must agree with the survivors that run the earlier release |

None of the fixes has a cost that could be measured.
