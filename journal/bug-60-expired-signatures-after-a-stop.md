# Bug 60: expired signatures were sent after a stop that outlasted them

**How it showed.** In the check of the promises, scenario `renewal`, all sites were stopped for longer than their signatures last. Once started, sites and guards sent expired RRSIGs, marked, for about
2.5 s, until the first new seal. If no quorum returned, they went on doing so. That breaks the promise that no expired signature is sent. Validators reject those answers, so none believes wrong data.

**Cause.** A site judged expiry by the newest seal that it knew, [and never by its clock](long-stops.md), so that a wrong clock could not darken it.

**Fix.** Once that seal is over 10 s old, a replica also goes by two other dates, and answers SERVFAIL with Extended DNS Error 7 for what has expired by the latest of them.

- The date of the last block that it saw being made, carried on by its uptime. No wall clock enters into that.
- Its wall clock, if the next seal would have that date: the site would vote for it, because it is within a day of the log's or is confirmed, and more of the sites in reach share it than do not.

**Tests.** `after_a_stop_signatures_expire_by_a_date_that_the_next_seal_would_have`, `while_a_site_runs_through_an_outage_signatures_expire_by_its_uptime` and
`a_wall_clock_that_is_ahead_of_the_others_makes_no_signature_expire`. All three were seen to fail without the fix. The server's `no_signature_is_sent_that_has_expired_by_the_newest_seal` shows what it does with that time.

**Cost.** In an outage, a site whose clock is up to a day ahead, and which no peers outvote, refuses names that much too early. With the default lifetime that is after a week of outage. Resolvers that set DO
and do not validate lose the expired names. No format or protocol has changed.

**What remains.**

- After a stop of over a day, the signatures are sent until the site's administrator confirms the date (`known_bug_60_after_a_long_stop_expired_signatures_are_sent_until_the_date_is_confirmed`).
  That cannot be fixed. Sites that were switched off cannot tell a long stop from clocks that have all come back too far ahead, and then the same signatures are good. To withhold them would
  let a wrong date take the zone down for every validator, while after a true stop a validator fails whether they are sent or not.
- A guard, and a process that stands in, still go by the newest seal alone. That was not reached.
