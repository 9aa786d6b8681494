# A check of the streaming steps, `follow`, `undo` and large blocks

A language model that wrote none of the code did this check, on the real programs. It read the changes first, and then wrote scripts, which are not in the repository. It also made two of the three fixes below, which nobody else has checked.
The clusters had four sites on one to three cores of a busy machine, so no time here is a measurement. The programs were of several commits, from `d524e100` to `0bf7283b`, and the fixes were tried on later builds.

## What it found

No saved update was lost, and no site gave a wrong answer.

| Fault | Cause | Fix |
|---|---|---|
| With 30 MB free beside 44 MB of segments, one cold candidate after another failed for lack of room | The fallback to the old segments was tried only if the fetch ended early. With fewer than 32 parts left, the fetch ended well though no part could be written. The old replica had also freed nothing, probably for lack of room for its image | `818e03f2`. That scene now takes 49 s, and the fallback was seen to work |
| `follow` showed no lag and no failure while the primary had other records | A primary whose serial had gone back counted as followed once it came to the same serial again | `16be1942`. The serial must pass the copy's |
| `undo` left `a.b` deleted if the thief had then registered `b`. It blamed others for that, and for the thief's own deletions of hosts that did not exist | Every name inside another was left, whoever had made that one, and whether or not anything was to be restored | `c21d28ca`. Such a name counts as free, and comes back if the name above it goes |

## What it ran

| Part | Run | Checked |
|---|---|---|
| Import | 300 random zones with directives, parentheses, sibling glue, look-alikes and duplicates, up to three boundaries of pieces among those, and owners files. 46 were accepted. 34 files as people save them. 905,000 names, also shuffled and through pipes. A full and a missing scratch folder | The digest, status and messages are those of `82180db4`. The scratch errors say what to do |
| First signing | 260,000 to 400,000 names, with 20 kills, power cuts and full disks, at up to all sites | It ends, and no site reports a damaged file |
| Cold recovery | 42 recoveries under updates, each with a kill, pause, full disk or power cut during it or just after. Power cuts shut ext4 down without its journal | Each site answers for a sample of the saved updates, and the last export has all 72,000 |
| The same | Four recoveries with two of seven sites lying, three of them with a kill | All end, and the export has every update |
| The same | Three sites rolled back, and three cold recoveries asked of the fourth | Each is refused before it begins, and that site alone still exports its 300 updates |
| `export`, `sync`, a mirror | 330,000 names. A source killed in three exports, a full scratch disk, 30,500 changes, a mirror killed at its start, and two slow AXFRs while it was replaced every 15 s | Each result equals the expected zone, and a failed export keeps the last backup |
| `follow` | 1,400 versions of a mock primary, across a wrap of the serial. 50 kills, 6 lost state folders, 29 spells of cut, unsigned, forged, older or empty transfers, 32 names changed by others, holds, locks, stopped sites and recoveries | The zones end up equal, no other key's change is undone, and the log has nothing of a bad transfer |
| `undo`, `/names` | Twice about 670 random changes by a thief among others' changes, once with a kill. Odd requests, also from a stranger's address | Names that only the thief touched are as before, but for two that it gave to the registry, which are listed. A stranger gets 403 |
| Large blocks | 14,400 conflicting updates from 16 keys, with up to 721 changes in a block. One site executed on one thread, and three on two | All sites agree. Replayed in the log's order, each saved update's prerequisites hold, and give the exported delegations. `dnssec-verify` accepts the zone |

## What it left out

- Zones of more than about eight segments. So a candidate never had to wait because it was too far ahead, as it does at registry sizes.
- An old replica that adopts segments while it has the only copy of some blocks, since the recovery was refused first.
- Whether each refusal in a large block was right, beyond the agreement of one thread with two.
- `follow` across a rollback of the cluster, with a zone that needs scratch files, or with stock primaries. `--check` and `--max-change` have only their own tests.
- A mirror's repacking, a transfer across a *replica's* recovery, and `export --zonemd`.
