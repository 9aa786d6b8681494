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
- A process that stands in: `after_a_reboot_signatures_expire_by_the_wall_clock`.
- A guard: `no_signature_is_passed_on_that_has_expired_since_the_last_seal`.

**Cost.** In an outage, a site whose clock is up to a day ahead, and which no peers outvote, refuses names that much too early. With the default lifetime that is after a week of outage. A guard whose clock is
a week or more ahead refuses queries with DO, where it gave marked answers. Resolvers that set DO and do not validate lose the expired names. No format or protocol has changed.

**After a reboot.** The sites see the same after a month without power as after a minute, if their clocks have all come back a month ahead, and then the signatures are good.
At first a rebooted site therefore sent them until its date was confirmed, or three sites would vote for that. Then it also believed a date that a time daemon had set, which left out machines without one.

Now it refuses in both runs. It goes by any date ahead that its uptime does not refute, unless the sites in reach outvote it. That lets no date onto the log.
`after_a_long_stop_no_expired_signature_is_sent_while_the_date_awaits_confirmation` was the expected failure. `a_date_far_ahead_makes_signatures_expire_only_after_a_reboot_and_confirms_no_date` has the rest.
A first attempt ignored the uptime while the log had a jump of the date pending. A step of the clocks and a mere restart then darkened all sites.

The cost (B16) is [bug 1280](bug-1280-dark-with-clocks-ahead.md): if most clocks come back from a reboot a week or more ahead, queries with DO get SERVFAIL until they are set right. A process that stands in hears no peer's date, so its own clock is enough for that.
