# Bug 50: a site whose turn came on a full disk lost queries

**How it showed.** The queries of about 10 ms got no reply, and those during one load of the zone got SERVFAIL.

**Causes.** There were four.

- The candidate that stood in ended as soon as the reserve gave it room, without answering what it had read.
- If something took that room again, its next process failed too, and the warden gave it up. The queries that waited in its sockets were then dropped, since no socket serves two incarnations.
- A replica that ended because its disk had room again dropped the queries that it had read.
- The warden passes TCP connections to a replica through a pair of local sockets. Those that it had passed to a process which was ending, or which failed before its server ran, were closed with that process.

**Fix.** A process that ends for its disk's sake stops its server in good order. A candidate that has lacked room, and fails during the suspension before it has loaded, is started again on its own sockets and stands in once more.
The warden keeps the replica's end of the pair open, takes back the connections that are left in it, and passes them to the next process of the same incarnation.
By the rule of [bug 49](bug-49-fifth-vote.md), no such suspension begins unless five other sites serve.

The SERVFAIL stays. A site that cannot vote has no lease, so it must refuse while the others save updates, and resolvers ask those. A server that stops also closes connections on which it has answered, as RFC 7766 allows.

**Tests.** warden: `a_candidate_whose_room_is_taken_again_keeps_the_sockets_and_the_queries_in_them` fails without the fix. septet: `a_connection_that_a_replica_has_not_taken_when_it_ends_is_served_by_its_next_process` fails with the programs of `53f28cc`.
`a_site_whose_turn_comes_on_a_full_disk_replies_to_every_query` and `a_replica_that_ends_when_its_disk_has_room_again_replies_to_every_query` play the scenes, but also pass without the orderly stop, since none of their queries happens to be waiting.

**Reproducers.** `full-disk-turn.py` found no query without a reply after the first two fixes. The scenario `full-disk-turn`, on three busy cores at 40 updates a second, lost 379 of 258,529 queries before the third, and 4 of 279,984 after it.
The two of those that were printed came over TCP, which led to the fourth cause. Each figure is one run.

**Cost.** A suspension can last for up to ten starts of such a candidate. The orderly stop delays a restart by about 0.3 s at most.

## An attempt to break it

The end of the pair that the warden keeps let a thief stop it, which is [bug 110](bug-110-lingering-connection.md). A connection goes to no other incarnation, by reading.

An independent reviewer read the restart of the candidate. One that fails on purpose stretches a suspension only while the log moves, and no longer than until the recovery is overdue.
The test of a disk that stays full now allows the refusal that the rules for serving ask for, and fails on a query without a reply, so it is as strict.
