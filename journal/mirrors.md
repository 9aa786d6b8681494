# Mirrors ask, and hold no lease

Near mirrors have since been given [a lease of 4 ms](subleases.md).

A site was one machine, and the process that parsed every stranger's query held a share of the key. Stock secondaries spread the load, but
deny names that are saved. The aim was any number of machines for each site, with the site's promises.

## Asking or leasing

A machine may answer unmarked only if nothing can have been acknowledged that it has not fenced. Either the cluster waits for it (a lease), or it
asks after the query has come.

Leasing mirrors were not built. A site's own lease has the same mechanism, so the simulator's `slow-fence` at one site stands in for one
mirror that holds a lease and is slow on purpose. Times are virtual, in ms, at 300 updates a second: `septet-lab sim --seed 1 --measure`.

| Update, p50 and p99 | 25 ms between sites | The world map |
|---|---|---|
| No mirror | 140, 172 | 575, 686 |
| Seven mirrors that ask, and a hostile one (`--mirrors`) | 141, 171 | 575, 684 |
| One hostile holder of a lease (`--hostile 3=slow-fence`) | 144, 309 | 585, 869 |

The simulator charges no CPU time, so the second row shows only that nothing waits for a mirror.
With leases the slowest of all mirrors sets the pace of every update, and each crash costs one lease, 160 ms or 438 ms. Among 700 machines one is always
slow. A lease would spare each query the round trip to the replica, which within a rack is about as long as the query threads already linger.

## What crosses the link

The first plan was a follower, like a stand-in's, and a reply that names a height. That fails in three ways. A follower polls the six other sites, which would
then serve everyone's mirrors. It keeps the newest version, while a view names up to four. And it has no unsealed version, so each change would be applied twice.

So the replica sends its `View` itself, and for each version in it the difference from one that the mirror has. The Merkle trie gives that at a cost that follows the
difference. The books stay behind, and sealing an unsealed version costs only the seal. A mirror that is slow gets one larger difference, so nothing is queued for it.

The nonce of an ask is the mirror's uptime. The replica notes when each ask arrives, and with every view says which is the last that its lease or outage covers.
The mirror puts that time into `lease_until`. The server's decision on a query is then the replica's, unchanged, and the replica never holds an ask back.
It keeps earlier asks too: on a slow network every lease has run out when it comes, and the newest ask would never be covered.

Views are pushed. Otherwise a fenced query would have to poll, at 4,000 asks a second. Each version's set of fenced facts crosses once. At first every view carried all of
them, which by estimate is two or three times the bytes of the changes at 10,000 updates a second.

## No disk

| A successor gets its zone | Cost at 20 million names, by estimate |
|---|---|
| From the replica | 100 mirrors take over 1 GB a second |
| From an image on disk, and then patches | Ten minutes of changes touch nearly every part, so the replica hashes the whole zone for each mirror |
| **From its predecessor, through a pipe** | Only the changes of the seconds that this takes |

The successor keeps only parts whose hashes the seal confirms. After a crash or a reboot a mirror does fetch everything.

## Whom a mirror believes

The replica shows a sealed roster that names its identity. The mirror's warden keeps the latest roster, so a successor does not go back to a replaced incarnation.
A review, by a model, found that ranking rosters by height alone would darken mirrors after a rollback, so a later date counts too. It also found that handshakes had no bound for each address.

It proposed to refuse when the roster is old by the mirror's date, against someone who has stolen an old identity and sits on the path. That was not done: the same attacker can
feign an outage, in which rosters are rightly old, and a wrong clock would darken the mirror. SECURITY.md states the limit.

## Hiding the replica

`hidden` drops strangers' messages before they are parsed. A firewall does that better, but the setting goes with the site's files and is tested with them. It is off by
default, since a site without mirrors would answer nobody.

## Speed

The machine was overloaded throughout, with a load of 75 to 130 on 32 cores. So only ratios within a run mean something, and no latency does.
These are thousands of answers per CPU-second, in three runs each, from `peers/compare --size 20000 --workers 2`, with no updates:

| Queries a second | Replica | Mirror | Knot | NSD | A bare echo |
|--:|---|---|---|---|---|
| 30,000 | 62, 64, 65 | 58, 73, 65 | 57, 61, 59 | 55, 73, 72 | 78, 91, 130 |
| 100,000 | 109, 101, 105 | 120, 114, 99 | 102, 84, 81 | 90, 69, 82 | 122, 129, 123 |
| 120,000, later | 74, 81, 71 | 89, 90, 86 | 66, 83, 72 | 60, 70, 48 | 124, 133, 97 |

A mirror is as cheap as a replica, which meets the aim of 90%. It is far from twice Knot, and here so is the echo.

With 100 mirrors at one site and 300 updates a second (`experiments/mirrors/run many`), the replica took 1.13 cores against 0.78 with none. Its thread for mirrors took 0.46,
and 0.41 while ten started empty and one was frozen. Those mirrors had no queries. With queries that thread can fill one core, and then more queries share each ask.

[mirror-speed](mirror-speed.md) has later figures, under updates.

## Checks

`septet-lab sim --mirrors` sends each query to a site and to its mirror, and judges both alike. A mirror must also not refuse for long what its site serves.
Four slips are caught: an earlier ask, no lease, no fences and no doubts. `protocol/tests/main/mirrors.rs` steps both ends in memory for the other Rules.

With replicas and mirrors replaced every 8 s and no updates, four mirrors lost and refused none of 10,712 queries. With updates on three starved cores, they refused 13 of 20,000, and replicas none in a quieter run.
Reading the code gave one cause: an incarnation that was slow to reply gave way to one that was cut off. With that mended they refused 2, in each of two runs whose p99 was near the limit on waiting. Those were not traced.

## Left to do

- A mirror could take its first zone from a neighbour.
