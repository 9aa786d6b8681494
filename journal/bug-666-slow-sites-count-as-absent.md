# Bug 666: slow sites counted as absent

Found by a model that read the time limits of questions for pledges, and then slowed the links of a running cluster. With 600 ms each way, three sites declared an outage while the other four ran. With 300 ms, three survivors answered none of 150 queries.
The simulator then showed the worse half: beside two hostile sites, a site at 600 ms from the honest ones gave an answer that lacked a saved update.

**Cause.** A call and its question had 1 s together, and a timeout dropped the connection. So no site beyond a round trip of 500 ms ever answered. And a pledge counts from when it was asked for, so with long round trips a query's 500 ms ended before a pledge covered it.

**Fix.** Each round trip has the whole 2 s: the call, a call to the wrong port, and the question (`Source::ask_step_by_step`). While the first question is open, the time to an absence counts from its latest round trip. A site that lets that question fail gains nothing, so closed ports and loading replicas are absent as soon as before.
In an outage a query may wait for two measured round trips of the sites whose pledges it needs.
Slow survivors then still refused a third of their queries. Their links are made anew now and then, and a connection that is older than a link was given up after 400 ms. It now gets one and a half of its own round trips.

Longer pledges would also let slow survivors serve. But giver and holder must agree on the length, which takes a new message, and each pledge would hold updates up for longer.

**Cost** (B16, D9). A paused site is absent one round trip later. A call that gets no reply is repeated after 2 s, and not after 1 s. Between survivors that are over 250 ms apart, a query can wait for over 500 ms.

**Tests.** `two_hostile_sites_feign_no_outage_to_a_site_that_is_only_far_from_the_honest_ones`, `slow_survivors_serve_without_a_break` and `a_connection_that_is_only_far_is_kept_when_its_link_is_made_anew`.
