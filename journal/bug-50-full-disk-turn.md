# Bug 50: a site whose turn came on a full disk lost queries

**How it showed.** The queries of about 10 ms got no reply, and those during one load of the zone got SERVFAIL.

**Cause.** The candidate that stood in ended as soon as the reserve gave it room, without answering what it had read. If something took that room again, its next process failed too, and the warden gave it up. The queries that waited in its
sockets were then dropped, since no socket serves two incarnations. All this could happen in an outage, when the site may have been among the last that served.

**Fix.** A process that stands in stops its server in good order. A candidate that has lacked room, and fails during the suspension before it has loaded, is started again on its own sockets and stands in once more.
By the rule of [bug 49](bug-49-fifth-vote.md), no suspension begins unless five other sites serve.

The SERVFAIL stays. A site that cannot vote has no lease, so it must refuse while the others save updates, and resolvers ask those.

**Tests.** warden: `a_candidate_whose_room_is_taken_again_keeps_the_sockets_and_the_queries_in_them` fails without the fix. septet: `a_site_whose_turn_comes_on_a_full_disk_replies_to_every_query` plays the scene with a reserve, which no test had.
It also passed before the server was stopped in good order, so no test fails for that part.

**Reproducers.** `full-disk-turn.py` finds no query without a reply, and still counts the SERVFAILs, 183 of 12,000. That run was before the last two changes. The one run of the scenario `full-disk-turn` had too few cores to show anything: sites with no fault lost queries too.

**Cost.** A suspension can last for up to ten starts of such a candidate.

## An attempt to break it

An independent reviewer read the restart of the candidate. One that fails on purpose stretches a suspension only while the log moves, and no longer than until the recovery is overdue.
The test of a disk that stays full now allows the refusal that the rules for serving ask for, and fails on a query without a reply, so it is as strict.

The scenario `full-disk-turn` then showed a sibling that the fix had missed. A replica that ended because its disk had room again dropped the queries that it had read and that were waiting.
It now stops its server in good order too, which delays its restart by about 0.3 s at most. On three busy cores, at 40 updates a second, the sites lost 379 of 258,529 queries before that, and 4 of 279,984 after.
The two of those that were printed came over TCP to a full site, and were not diagnosed. Each figure is one run, and the scenario's full load is too much for three cores.

septet: `a_replica_that_ends_when_its_disk_has_room_again_replies_to_every_query` plays that scene. It also passes without the change, since none of its queries happens to be waiting, so only the scenario shows the difference.
