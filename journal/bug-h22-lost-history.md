# Bugs H22 and K5: the history of changes was lost, or was told in part

**Fixed.** A model that wrote none of the code found H22 on real processes. K5 was known from the design. The zone itself was not affected.

| How it showed | Cause | Fix |
|---|---|---|
| `history` printed no change and exited with 0, while `log` proved the changes from the one site that had them | Each site stopped at its first missing volume, and the client took what f + 1 sites told for whole | The command reads the proven chain, past the window, and exits with 2 for each volume that it lacks. The route `/history` and the count of votes are gone |
| On disks of five times the state, `log` lost three quarters of 12,000 changes within 66 s. The status showed no problem | The archive took half of what was free beyond a recovery's room, and was judged while a second image was being written | A recovery's room lies within the half that stays free, the second image counts as free, and links are packed with LZ4. `archive-incomplete` tells of a failed write, and of a gap within the last day |
| A cluster that was founded again had only the last 16 MiB of changes | The estate has the two tries, and older changes lie in the archive | New sites fetch them from the survivors |
| K5: a site that was away, or got a new disk, never filled its gaps | Nothing fetched volumes | Each site compares its archive with its books every 3 s, and fetches from its peers |

`log` also exited with 0 when the books no longer named the oldest volumes. That is now a gap like any other.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The way | The transfer ports | The HTTP route that `log` uses. The documented firewall closes that port between sites, and a replica beside a token may not call it |
| Who verifies | The replica, by the hashes in its sealed books. It writes the file anew from the proven parts | The warden, which must read nothing that a stranger sends |
| Finding a source | Each lists what it has within the range that is lacking | Asking for each volume. Thousands that all sites have dropped would cost twelve connections each, after every recovery |
| A fetched volume's place | Its own date, and it pushes out only older ones | The time of the fetch: old volumes would push out new ones. No eviction at all: a full archive would never mend a recent gap |
| Who may ask a survivor | The addresses that it has dealt to | Anyone, as for seals. The changes are not public |
| Packing | LZ4 in safe Rust, which the journals use | Zstandard, whose C decoder would read a hostile site's bytes at every site |

## A wrong guess

The report said that the recovery's room was counted twice, and that counting it once would do. On the script's disk of 246 MB, the reserve takes 88 MB and the store up to 106 MB, while the changes take about 60 MB. They did not fit under any rule.
The second count also has a purpose: the reserve is renewed only if as much again is free. So the archive still leaves that room, and the script passes because its changes pack very well.
New delegations with random names, 60% of them with a DS, packed only to about half. `docs/sizing.md` asks for room for them unpacked.

## Costs

- Each volume is packed once, on the archiver's thread. No update waits for that.
- A site fetches up to 4 MiB a second. While nobody has what it lacks, it asks ever less often, down to once in five minutes.
- `history` is no longer quicker than `log NAME`. For a name with few changes it reads every digest, which is 16 bytes for each name in each volume. It refuses sites of 0.2.0, whose proof names no registrar.
- Without the state it cannot tell whether a name above is a delegation. So it now also lists the owners and marks of the registry's names above.
- The transfer protocol has two more requests, and 0.3.0 cannot read a packed file.

## What remains

- A damaged file keeps its name, since no replica may replace one. Readers and peers pass it over. It is fetched again only after someone has deleted it.
- A second founding gets the lost cluster's own older changes only if someone copies its files.
- [A flood still shortens the history.](bug-k7-flood-shortens-the-history.md)

**Tests.** `a_history_reaches_beyond_the_window_and_tells_of_each_volume_that_it_lacks`, `only_an_heir_gets_a_survivors_volumes_and_a_false_one_hides_no_other`, the tests in `warden/src/archive.rs`, and on real sites `old_changes_outlast_recoveries_and_are_read_from_the_one_site_that_has_them`.
