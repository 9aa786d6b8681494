# Finding out that the whole cluster was rolled back

## The problem

All seven sites were stopped, copied, run, and put back to the copy. The cluster went on, a saved name was gone, the same
serial named two zones, and `septet status` said OK. No restored replica can know, since every witness was rolled back with it.
Only a client that has seen the lost history can. An idle zone is sealed every 2 s, so remembering a height is not enough:
the restored cluster soon grows past it.

## Options

| | Kept by the cluster | Finds |
|---|---|---|
| Remember the height | Nothing | A rollback, until the cluster has grown past it |
| A Merkle log of all seals, as in Certificate Transparency | 32 bytes or more for each version, for ever: 100 MB a day at 40 versions a second | Every fork |
| Checkpoints that thin out with age | Some kilobytes | A fork, unless it was short and the client comes back late |
| A new timeline whenever a replica starts, as in PostgreSQL or Couchbase | An entry for each start. There are 1,000 recoveries a day, and a hostile site can add more | A restore from disk, but not of a running virtual machine |
| **The log's longest pauses** | 524 bytes at most | A fork whose snapshot is older than the 33rd longest pause |

## The choice

A restored log goes on from an old block at today's date. So it has a pause at the fork, as long as the snapshot was old,
and the lost history has none there, or a shorter one. The sealed state lists every pause above a limit, as a height and a
length. The limit starts at 1 s, and rises whenever there would be more than 32. Two seals of one history list the same
pauses up to the lower of their heights, above the higher of their limits. That comparison is the whole check. It needs no
ancestry proof, gives the same verdict however late the client comes, and cannot accuse a single history whatever the
clocks did.

Forgetting the *shortest* pause, and not the oldest, is what makes it safe from hostile leaders. They can make any number of
pauses, but none longer than voters accept, so they cannot push a real restore off the list.

The list is an entry of the metadata trie, proven by its Merkle path, so the seal's format is unchanged. A guard gets it with
every proof. Fetching it only when it changes would save those bytes, but would leave the guard unable to judge an answer
just after each pause.

A disagreement is proof by itself, yet the alarm takes f + 1 sites. Otherwise one hostile site could replay the lost history
for ever after operators had accepted the new one.

A guard that finds a rollback answers SERVFAIL. Marked answers would keep the zone up, but resolvers ignore the mark, and the
guard promises that no serial goes back.

## Sites that still hold the lost history

We first took this for a matter of clients alone. Then, in a cluster of four, three sites were restored and the fourth was
started later. It fetched their higher version within 3 s, and so erased the only copy of the saved updates. Going back to the
earlier folders one site at a time was no better. The peers showed each site the marks that its identity had left in the other
history, and three of four sites took their disks for old ones, for good.

So replicas compare pauses too. A replica moves to no version that disagrees with its own, by a fetch or by a step. Each mark
carries the pauses of its signer, under the signature. A peer of another history refuses the mark and answers with its own
proof. The sender then closes its link to that incarnation, until a later mark is taken.

| Option | Cost | Flaw |
|---|---|---|
| Ask each peer for a proof first, and again every second | A round trip at each start, and a second exchange for ever | A hostile site can show a seal of one history and a mark of the other |
| **The pauses travel in the mark** | About 0.7 kB more in a mark at most, and no round trip | |

A replica that has cut off more than f sites is left with no quorum, so no further rule has to keep it from voting. It reports
`forked`, and its candidates ask for no ticket. They do report that they have loaded. If they did not, the warden would in time
suspect the disk and begin a cold candidate, which would erase the history. An operator's cold recovery used to wait behind such a
candidate, and now takes its place.

## Before the fork

The pauses missed the commonest restore. Sites that start from a snapshot over a day old seal nothing until their date is
confirmed, so their seal is a prefix of the remembered history. Status advised the confirmation, which is what forks the
history, and a restarted guard answered NXDOMAIN, marked, for a name that it had served.

Comparing with the newest remembered seal would raise false alarms: one site may have stored it just before a loss of
power, or a hostile site may have shown it alone. A seal that f + 1 sites have shown is no better, since f of them can take it
back. So a client also remembers the highest version that n - f sites have shown. At least f + 1 honest sites have that on
disk, and n - f sites below it prove a loss. Only seals over 30 s old count, because a guard's threads hear replies out of
order. A guard passes on no marked answer below that version, whether or not enough sites are in reach for the alarm.

## What it misses

- Before the fork, a restore of which fewer than n - f sites show their old seal.
- A site whose `data/` is lost or wholly damaged has no history, and takes either.
- A hostile site can pass on consensus certificates of the other history, if both have the same epoch. They change no stored
  version, but [stop the log](bug-96-replayed-finalization.md).
- A snapshot that, when it is restored, is younger than the limit. [Level 8 narrows that](bug-767-young-snapshot.md).
- Machines that are restored with their clocks, if those are set right only after the cluster has passed the client's height.
- A client that has only seen versions from before the snapshot, or from after the restore.
- A guard with `--serve-stale` that has never seen the cluster can be handed a higher seal of the lost history before three sites have answered.
  It then follows that seal's roster until the cluster has grown past it, or the guard is restarted.
