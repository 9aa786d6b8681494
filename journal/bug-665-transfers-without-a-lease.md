# Bug 665: a site transferred a zone that lacked saved updates

Found by a model that followed up a lead from an earlier check of the promises.

A site was paused, three updates were saved, and an AXFR, an IXFR and a query for the SOA with TSIG were put into its sockets. When it woke, all three had the old serial, unmarked, in ten rounds of ten.

**Cause.** These requests were refused only once the site had noticed that it was cut off. They never looked at the lease. A mirror did not even ask its replica.

**Fix.** `View::whole_zone` applies the rule of every other answer: a lease must cover the request's arrival, and all that was fenced then must be exposed and sealed. Replies of one message wait in the waiting room. A transfer waits in its own task, and at a mirror it causes an ask.

Pledges that leave nothing in doubt could also allow a transfer. We did not add that. No transfer was given in an outage before, a secondary drops the mark, and a mirror cannot tell its replica's pledges from `serve_stale`.

**Cost.** Such a request waits as a plain query for the SOA does, and gets SERVFAIL when that would get SERVFAIL or a mark.

**Tests.** `a_secondary_gets_nothing_from_a_view_whose_lease_ran_out_before_it_asked` and `a_mirror_asks_its_replica_and_gives_a_secondary_all_that_was_fenced_by_then`.
