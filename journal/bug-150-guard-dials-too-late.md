# Bug 150: a guard dialled a site too late after a slow handover

**How it showed.** `it_follows_the_roster_while_sites_are_replaced` once got SERVFAIL from a guard on busy cores, and no log was kept. It did not fail in 26 more runs, eight or ten at once on three busy cores.
The ten that were logged had queries that waited up to 0.55 s, and in the log that was read, sites ended several handshakes in a row at a handover. So this is a possible cause of that failure, as is [bug 107](bug-107-guard-asks-only-once.md). Neither is proven.

**Cause.** The pauses between dials doubled from the first failure, up to a second. A site that was back after 0.8 s could so be dialled after 1.55 s, when the queries that waited for it had failed.

**Fix.** For 3 s after a working connection has ended, the pauses stay at 50 ms or less.

**Test.** client: `a_site_that_has_just_been_lost_is_dialled_again_without_growing_pauses`, which was seen to fail without the fix.

**Cost.** Each worker dials a site that has died about 80 times more. A hostile site can keep that up, at under 40 handshakes a second for each worker.
