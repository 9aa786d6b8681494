# Bug 62: in an outage a guard showed a serial that the sites withheld

**How it showed.** In an outage, sites leave the SOA out of a denial if a higher serial may have been saved. A guard in front of them put it in, and so gave a stock client a serial that could lack a saved update.

**Cause.** A site gave a guard the same word, `outage`, whether or not it was sure of its serial.

**Fix.** The word of a site that is not sure is `outage without serial`. The guard includes the SOA only if f + 1 sites that are sure find the version new enough. A denial without it raises the floor as a referral does.

**Tests.** client: `a_denial_has_its_soa_only_if_three_sites_are_sure_of_the_serial`, which fails without the fix. server: `in_an_outage_all_is_served_that_is_not_in_doubt` pins the text.

**On real sites.** Three or four of seven replicas were paused under four writers, six times, with a guard of each mode. Before the fix, both guards gave the SOA in both outages in which the sites withheld it.
After it they withheld it in all four such outages. In all other respects, before and after, they gave the sites' code and number of records for a referral, the apex and the SOA.

**Cost.** Proofs have a new text in their mark. Resolvers do not cache a denial without its SOA, and in an outage a hostile site can have it left out.
