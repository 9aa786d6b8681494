# An attempt to break the upgrade and the witnesses

A model that wrote none of the code ran these scenes once each, on real programs of b34ff14a with the first version of the early fences, which are inactive between near sites. The sites were set up as in docs/deploy.md, each in a network namespace of its own. There were four sites unless a row says otherwise.
In the upgrades, the `septet update` of 0.2.0 kept registering names, and the sites were asked for the last saved one throughout.

| Scene | Result |
|---|---|
| An upgrade from 0.2.0 that was killed in a recovery, in its first signing, or while frozen | Level 9, nothing lost, no saved name denied |
| A site returns late on 0.2.0, or with an empty disk | The same |
| Ten rounds of kills around the raise | The same |
| Going back to 0.2.0 after the raise, or half way through the restarts, and then forward again | The same |
| Clients of 0.2.0, the conversion of its witness files, and rescues from its folders | The same |
| The upgrade in two groups with a million names | The first group answered 4.6 s after it was stopped, on busy cores. An update was saved 2.4 s after the second group was stopped |
| Restores beside empty witnesses: at different times, also with seven sites, in a recovery, before a rescue, and with a second restart | All sites refuse |
| Power cuts during a founding, witness volumes that are mounted late, and two of four sites restored | Nothing lost |
| "Going back to snapshots" of the runbook, with seven sites | It works |
| 24 kinds of witness volume | Those in memory, on an overlay or on the site's own disk are refused. A read-only volume passes, as in 0.2.0, and so did tmpfs if `SEPTET_ALLOW_TMPFS` was set to anything. It must now be 1 |
| **All sites are restored to before their first start, beside empty witnesses** | **They deny a saved name** |
| **All sites are restored to a snapshot that has the program of 0.2.0, beside empty witnesses** | **They deny a saved name** |

Neither of the last two has a fix in this program. In the first, every byte is as it was at the founding. In the second, this program does not run. Both are among [the limits](../docs/limits.md#disks-and-memory-do-not-go-back-in-time).

The simulated upgrades had been cut to one or two seeds each. They pass with four each, and now run with four.
The same model read three other changes to tests. `Cluster::lose_witness` is as strict as what it replaced, and the checkers that count sites of different protocols as unlinked are sound.
The test of the fixture that was killed in a recovery is narrowly looser than before.
