# Bug 107: a guard failed a query that the sites had refused for only a moment

**How it showed.** `it_follows_the_roster_while_sites_are_replaced` got SERVFAIL from its guard once, on busy cores. No log of that run was kept, so this cause was found by reading.

**Cause.** A site refuses at once while it has no lease, as it can at a handover on busy cores. The guard then waited out its 1.5 s, and asked such a site again only on a new connection.

**Fix.** A site that has given no word on a query is asked again once it has answered a probe unmarked. Probes are half a second apart, so that is three more times at most, and never in an outage.

**Test.** client: `sites_that_have_refused_a_query_are_asked_again_once_they_vouch`, which was seen to fail without the fix.

**Cost.** A query that sites keep refusing, though they hold their leases, is put to each up to four times.
