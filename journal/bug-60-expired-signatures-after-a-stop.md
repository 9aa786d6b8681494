# Bug 60: expired signatures were sent after a stop that outlasted them

**How it showed.** In the check of the promises, scenario `renewal`, all sites were stopped for longer than their signatures last. Once started, sites and guards sent expired RRSIGs, marked, for about
2.5 s, until the first new seal. If no quorum returned, they went on doing so. That breaks the promise that no expired signature is sent. Validators reject those answers, so none believes wrong data.

**Cause.** A site judged expiry by the newest seal that it knew, [and never by its clock](long-stops.md), so that a wrong clock could not darken it.

**Fix.** Once that seal is over 10 s old, a replica also goes by three other dates, and answers SERVFAIL with Extended DNS Error 7 for what has expired by the latest of them.

- The date of the last block that it saw being made, carried on by its uptime. No wall clock enters into that.
- Its wall clock, as far as its uptime since it last led bears that out. This covers a stop of any length without a reboot.
- Its wall clock, if the next seal would have that date: the site would vote for it, because it is within a day of the log's or is confirmed, and more of the sites in reach share it than do not.

A process that stands in has the same rules, but hears no peer's date, and counts its uptime from when it got its version. A guard goes by its wall clock. It needs a right one anyway, as does the validator behind it.

**Tests.** Each of these was seen to fail without its part of the fix. The server's `no_signature_is_sent_that_has_expired_by_the_newest_seal` shows what it does with that time.

- A replica: `after_a_stop_signatures_expire_by_a_date_that_the_next_seal_would_have`, `while_a_site_runs_through_an_outage_signatures_expire_by_its_uptime`,
  `a_wall_clock_that_is_ahead_of_the_others_makes_no_signature_expire` and `after_a_long_stop_without_a_reboot_signatures_expire_by_the_uptime`.
- A process that stands in: `signatures_expire_by_a_date_that_is_within_a_day_of_the_logs_or_is_confirmed`.
- A guard: `no_signature_is_passed_on_that_has_expired_since_the_last_seal`.

**Cost.** In an outage, a site whose clock is up to a day ahead, and which no peers outvote, refuses names that much too early. With the default lifetime that is after a week of outage. A guard whose clock is
a week or more ahead refuses queries with DO, where it gave marked answers. Resolvers that set DO and do not validate lose the expired names. No format or protocol has changed.

**After a reboot.** A site that awaits confirmation also goes by its date if three sites would vote for that, or if a time daemon had set it when the replica started. The daemon counts only after a reboot, since the uptime is the better witness otherwise.
Neither lets the date onto the log. The cost (B16): a time source that is a week ahead at a reboot darkens queries with DO, unless the sites in reach outvote it.
The tests are `after_a_long_stop_signatures_expire_by_a_date_for_which_three_other_sites_would_vote` and `a_time_daemon_makes_signatures_expire_only_after_a_reboot_and_confirms_no_date`. No real daemon was run.

**What remains.** After a stop of over a day with a reboot, a site that has neither sends the signatures until its administrator confirms the date (`limit_60_after_a_long_stop_expired_signatures_are_sent_until_the_date_is_confirmed`).

If all machines were rebooted, that cannot be fixed. The sites see the same after a month without power as after a minute, if their clocks have all come back a month ahead, and then the signatures are good.
To refuse in both runs would let a wrong date take the zone down for every validator, although sites must serve while a date awaits confirmation. After a true stop a validator fails whether they are sent or not.
That refusal was built all the same, and [undone](bug-1280-dark-with-clocks-ahead.md).
