# Following a hidden primary

## The problem

A registry that tried release 0.2.0 found every step working, and still said no: it would have had to replace its feed, its signer and its servers on one day. Nearly every registry already
feeds a hidden primary. The only way from there into Septet was `dig AXFR` and `sync --undo-later-changes` in a loop, which takes 41 s and 3 GB for each turn at 4 million names, and undoes every other key's change.

## The design

`septet follow` keeps two copies on disk, in one database. One is the primary's zone, at a serial. The other is the cluster's, at a count of its [chain of changes](chain-of-changes.md). A third table lists the names at which they differ.
A name that changes in either copy is compared again, and the difference becomes the same `Change` that `sync` sends, with the prerequisite that nothing has touched the name since that count.

**Nothing is written down about an update that is under way.** It either shows up in the chain, or can no longer take effect once anything else has touched its name. So there is no recovery code: after a kill the list of differences is simply read again.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What the cluster has | A copy, kept up from the chain under a seal | Remembering what it wrote, and sending that as the prerequisite. It needs a journal of updates whose outcome is unknown. Prerequisites ignore TTLs and hosts that they do not name, and cannot tell who changed a name. A name that another key changed would go unreported until the primary changed it too |
| A second change of a name, before the chain shows the first | Read the chain at once, and then send | Sending it with prerequisites on records only. That is quicker by one reading, and would overwrite another key's change of a TTL in those seconds |
| The store | `redb`, a copy-on-write B-tree in Rust with no dependencies | The project's trie with a journal and images. It is in the order of hashes, so a delegation's glue could not be found before its cut is known, and an IXFR may send either first. Segments are written by a warden. SQLite or LMDB: C code in the package, for nothing that is needed here |
| Rows | One for each owner name, in canonical order, in both copies | One for each delegation. A cut that comes or goes would have to move rows, and the primary's occluded records would have no place |
| When another key's change stops counting | When the two copies agree on the name again, in a zone that [has passed the gate](bug-2010-follow-undoes-a-takedown-after-a-stop.md) | Never, or by a command. A registry that makes an emergency change in both places would have to tell `follow` each time |
| Another key's transfer, hold or release | Does not count, since `follow` changes none of those. A release [counts against a deletion](bug-2012-follow-undoes-a-release.md) | Counting it. Every released name would be stuck if the primary had changed it during the hold |
| A delegation that leaves its glue behind | The name stays registered without NS records | A hold, as in `sync`. `follow` would then have to lift holds, and could not tell its own from those of another back end |
| An empty state folder | The last author of each differing name is looked up in the chain. One that is no longer known counts as another key | Taking all names as its own. Losing the folder would then undo saved updates |
| `--max-change` | All changes that are due pass or wait together | Sending up to the limit. A wrong zone would then do just as much harm as the limit allows |
| After a stop | It stays up, and goes on when the changes pass | Exiting. systemd would restart it in a loop, and no metric would say why |
| A serial that went back | Nothing is taken, and the next higher serial comes by AXFR | IXFR. A restored primary reaches the old serial again with other records, and its differences would fit by luck |
| NOTIFY | It only brings the next poll forward, and the SOA is polled every 0.4 s anyway | Relying on it. BIND sends one in five seconds by default |
| TSIG | The server's own code, with a checker for replies | The client in `domain`. [The project left that library's TSIG](bug-381-tsig.md), and two kinds of key would have to be read from one file |

## Figures

`experiments/follow/primaries.py` has followed Knot 3.2.6, BIND 9.18, NSD 4.6.1 and PowerDNS 4.7.3, each signed and unsigned, with four sites, 3,000 names, four rounds of 60 changes and a kill.
After each round an export had exactly the NS, DS and glue records of the primary. From the primary to a site a change took 0.04 to 0.4 s, and with PowerDNS, which sends the whole zone and signs it meanwhile, 0.1 to 2.7 s.

`experiments/follow/load.py` times each change from the primary's reply until a site serves it, so the update's own time is included. A fifth of the changes go to a hundred busy names.
Four sites, the primary, `follow` and the generator shared **two cores** of a machine with a load average of 100 to 160, in the `quick` profile.

| Names, primary | Changes a second | Other names: p50, p99, s | Busy names: p50, p99, s | CPU of `follow` for a change |
|---|--:|--:|--:|--:|
| 50,000, Knot, polled every 0.4 s, twice | 1,000 | 0.52, 1.03 and 0.57, 1.10 | 0.60, 1.47 and 0.62, 1.79 | 279 and 248 µs |
| The same | 100 | 0.31, 0.79 | 0.34, 0.87 | 1,096 µs |
| 4 million, BIND, polled every 50 ms while busy | 1,000 | 0.52, 2.27 | 0.86, 2.88 | 335 µs |
| The same, beside three other clusters on those cores | 1,000 | 21, 24 | 20, 32 | 309 µs |
| The same, without those | 100 | 0.12, 0.57 | 0.13, 0.73 | 1,624 µs |

**A change costs about a quarter more CPU time in a zone 80 times as large.** It writes 17 to 24 kB there, against 6 to 7 kB, since each name has pages of its own. The goal of 1 s at 1,000 a second is met in the median and
not in the tail. `follow` took a third of a core, so the two cores are the likely cause, and a run with more must show that.

| At 4 million names | Time | Memory |
|---|--:|--:|
| The first start, with both zones fetched | 80 to 87 s, of which 48 to 55 s CPU | 1.4 GB at the peak, and then 0.24 GB |
| A start after a kill, with the database's check | 1.6 to 1.9 s | 0.22 GB |
| A start after a stop | 0.4 to 0.6 s | 0.06 GB |

Those two restarts were measured before [each start took the primary's whole zone](bug-2014-follow-misses-a-restore.md).

The state folder took 0.7 GB, or 175 bytes for a delegation with two NS records.

## What went wrong

- The first version counted on NOTIFY for speed. At 100 changes a second from Knot the median was 0.31 s, which is about what the poll alone gives. Polling every 50 ms for 2 s after a change gave 0.12 s, though with BIND, so the two figures are not a clean comparison.
- Knot was meant to be the primary of the large run. On those cores it took 3 s for each update of a zone of 4 million, so it delivered only 240 changes a second.
- The first version compared the copies right after it had fetched the cluster's zone, when the primary's copy was still empty. Every name then counted as differing, in the database and in memory. It was found by reading, before the first large run.
- A deletion that makes room for a cut above or below it left the creation waiting for the next regular reading of the chain, 5 s later. Such a deletion now asks for a reading at once.

## What remains

- Each reading of the chain fetches the whole open volume, up to 4 MiB, and the hashes of all others. That is every 5 s, and up to seven times a second while busy names wait. Over a long or thin link the second change of a name is therefore slow.
  A proof that starts at a given count would cure that, and needs a change of the sites' reply.
- A transfer and the `--check` command run in the main loop. During an AXFR nothing is retried, and the metrics show only a growing lag.
- PowerDNS keeps no differences, so each of its changes costs a whole transfer.
- PowerDNS was followed by polling. Its log did not show that a NOTIFY of its own was taken.
- The unit has passed `systemd-analyze verify`, and has not run under systemd.
- Two instances with one key do not harm the zone if their primaries agree, and fight if they do not. Nothing prevents that.
- There is one primary, and no transfer over TLS.
