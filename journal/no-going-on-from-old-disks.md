# No cluster goes on from old disks unless its administrators say so

## The problem

A snapshot leaves the witness out on purpose, so a machine that is rebuilt from one gets a new, empty volume. In release 0.2.0 an empty witness was no objection.
Four sites with witnesses were restored so. All four denied a saved name, unmarked, the serial fell from 3 to 2, updates went on, and the status was `OK`. Nobody had been asked.

The runbook for rollbacks relied on that gap: its last resort was to delete the witnesses. Bugs 96, 767, 769, 111, 236 and 420 all need such a rollback. Their fixes tried to tell two histories
apart afterwards, when both have the same keys and epochs.

A witness on tmpfs led to the same loss, since the restore's reboot empties it. One in a Btrfs subvolume, or on an overlay, passed `site check`, which compared only `st_dev`.

## The rule

A disk with votes of which the witness has no record casts no more. Three things end that: a recovery, `site confirm-disk`, and a [rejoin](bug-24-three-old-disks.md), whose proof needs no witness.
Going back to snapshots is a founding. That needed no new code, and it has a new genesis and new voting keys, so no lost vote counts.

One gate on votes is enough. A restarted replica grants no lease before a new block, and an unconfirmed disk does not count for an outage. So restored sites also answer nothing.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is "no record"? | None of this incarnation | An empty file, which was the first design. The waiting site's own candidate reports a watermark, so a second restart would have found a record |
| When does the site ask for a recovery? | When it holds a lease, which shows a quorum | At once. With three such sites, each would run a candidate that nobody can admit, and all would hand over together after `confirm-disk` |
| How does it ask? | It goes on answering, and its warden takes a turn | By ending as `unfit`. It would stop answering, and `confirm-disk` refuses such a site |
| A damaged witness | One whole slot is a record. None is no record | To let any damaged file pass. The reason for that was torn writes, but a write tears one slot, and the next write goes to the same one. A file of garbage beside a restored disk would have lost updates |
| `septet up` on a folder without witnesses | It writes their first records, as it gives all sites one at once | To make its user confirm seven disks |

## What nearly went wrong

- **Founders vote before there is a version,** and so before there is a watermark. A power cut during the key generation would have left all sites with votes and no record.
  So a founder's report without a watermark counts as a record, and a replica that its witness does not know waits for one write before it flushes its first vote.
- **The warden's own note of a handover was a record too.** A snapshot from just around a handover would have passed at its second start. An empty witness now takes no such note.
- **A volume that is missing looks empty.** The status would have advised `confirm-disk` where the cure is to mount it. Such a site reports `witness-late`, as before.

## A witness that cannot vouch

The check follows the folder to its mount, and from there through partitions, device mappings and Btrfs devices to whole disks. It refuses memory, overlays, FUSE, and any disk that the site uses too.
For a machine that may be paused it also needs ext4, XFS or NFS, and direct I/O. ext4 with `data=journal` accepts `O_DIRECT` and ignores it, so the check asks `statx`.

A list of allowed file systems alone would have been shorter, but it passes ext4 on zram, on a loop file in memory and on a second partition.
The first version also refused a loop file on the site's own disk. That was taken back: a backup of files can leave such a file out, and it is how a machine with one disk gets a second file system. The manual warns of it.

A running site only reports `witness-unfit`, since an upgrade must not take its vote. That witness confirms no disk and no pledge. A plain folder on the site's own file system still stops the votes,
because a volume that is not mounted looks the same.

[Bug 784](bug-784-pledges-of-a-restored-memory.md) remained because a pledge waited only for a witness that had once answered. The objection to waiting always was that `confirm-disk` would last only until the replica's next restart.
Now the warden keeps that word until the next lease, and the exception is gone.

## Results

| Scene, on real processes | 0.2.0 | Now |
|---|---|---|
| Four sites are restored beside empty volumes | All deny a saved name | All refuse, also after a second restart |
| The same, with their witnesses kept | All refuse | All refuse |
| A founding from the snapshots | Works | Works, with full or empty witnesses, under the same key |
| A witness on tmpfs, or in a subvolume | Accepted | Refused by `site init` |

The tests are in `lab/tests/main/faults/witnesses.rs`, `lab/tests/main/operators/snapshots.rs`, `septet/tests/main/witnesses.rs`, and the simulator's `restored.rs`.

## Costs, and what remains

- A site that gets its first or a new witness while it is down is a fault for one recovery. If three do at once, updates wait for `confirm-disk`.
- Going back to snapshots needs a new cluster file at every client.
- Bugs 96, 767, 769, 111, 236 and 420 have no fix of their own. They now need sites without witnesses, witnesses that are restored with their sites, or a false `confirm-disk`.
- A snapshot from before a site's very first vote has no votes, and is not stopped.
- zram, device mappings, partitions, ZFS and NFS were tried only on tables and folders that imitate the kernel's.
