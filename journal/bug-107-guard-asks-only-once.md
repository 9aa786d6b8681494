# Bug 107: a guard failed a query that the sites had refused for only a moment

**How it showed.** On real processes, guards gave SERVFAIL after 1.5 s at the beginning of an outage, though the sites served again after 0.3 s.
`it_follows_the_roster_while_sites_are_replaced` also failed once on busy cores. No log of that run was kept. This is one possible cause, and [bug 150](bug-150-guard-dials-too-late.md) is another.

**Cause.** A site refuses while it has neither a lease nor the pledges of an outage. The guard then waited out its 1.5 s, and asked such a site again only on a new connection.

**Fix.** A site that has given no word on a query is asked again once it has served a probe, unmarked or as in an outage. Probes are half a second apart, so that is three more times at most.

**Test.** client: `sites_that_have_refused_a_query_are_asked_again_once_they_serve`. Its first case was seen to fail without the fix.

**Cost.** A query that sites keep refusing while they serve others, such as one for a name that is in doubt, is put to each up to four times.
