# Bug 106: a guard passed on marked data while honest sites were about to vouch

**How it showed.** It was found by reading, and then shown on servers with set views, in two ways.

- Two hostile sites and one that was cut off with them, or had been told to serve, said that there was an outage. The guard passed their old data on at once, though the other four were in reach and
  about to give the new. That takes three faults, and the guard had all that it needed to do better.
- All sites end their connections with each key period. While the honest ones were dialled again, a guard with `--serve-stale` took them for gone, and passed on what two hostile sites chose.
  Without that switch the same moment could get an answer marked that was not stale.

**Cause.** The guard settled for marked data as soon as that was borne out, or as soon as nobody owed it a reply. The quickest sites so decided whether there was an outage.

**Fix.** No answer is marked while f + 1 sites may yet vouch for one, until the query's 1.5 s are up. A site may vouch unless it has refused this query, has been silent for a second, or has been
out of reach for 1.5 s. A guard that has just started expects all sites.

**Tests.** client: `three_sites_that_cry_outage_do_not_outrun_four_that_vouch` and `two_sites_get_no_answer_marked_while_the_others_change_their_keys`. Both were seen to fail without the fix.

**Cost.** In the first 1.5 s of an outage, and of a guard's run, marked answers wait until the missing sites are given up. While all seven run and nothing can be sealed, a marked answer takes
the replies of five sites, which is one more round trip.
