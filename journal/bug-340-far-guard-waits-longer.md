# Bug 340: between continents, a guard can take 4.8 s to give up

**Open.** It is the cost of the fix of [bug 271](bug-271-guard-gives-up-on-far-sites.md). No answer is wrong. It breaks the 1.5 s of D31 in [the list of promises](../crates/check/promise-list.md).

**How it showed.** A guard has just three sites in reach, and its cluster file has the `query_wait_ms` of `deploy/world.csv`. Two of them serve its probes and never reply to the query.
The query was lost in this scene before too, but after 1.5 s. Now it holds one of the guard's places for 4.8 s, so a third of the queries fill them.
A marked answer can be as late, if it is the first that the guard can give. At the default settings nothing has changed.

**Cause.** While f+1 sites may yet vouch, the guard waits for three times `query_wait_ms`. A site that stalls looks just like a far one that holds the name.

**Why it stays.** A guard that gives up on these three after 1.5 s gives up on three honest ones too, which is bug 271, and that needed no hostile site.
Without `query_wait_ms` in its cluster file a guard has the old limit, and the old bug.

**Tests.** client: `known_bug_340_two_far_sites_that_stall_beside_one_honest_site_cost_a_query_only_1_5_s`.
`two_far_sites_that_stall_do_not_prolong_the_wait_in_an_outage` shows that the two alone cannot do it to three or four survivors.

**Since [follow-ups](bug-h33-guard-asks-for-freshness-again.md),** an honest site needs two such waits at most, and one unless the keys change. We left the three, since sites of 0.3.0 need them.
A guard could also stop hoping for a site that has owed one reply for longer than a site may wait. Hostile sites would then reply just in time, and overloaded honest ones would lose queries, so that was not built.
