# Bug 683: transfers hung, or blocked each other

Found by a model that read the code for waits without a limit, and showed each on a running cluster.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a recovery between two ticks, an IXFR got no byte in 25 s | The new replica lacks the version of the last tick, and waited for the next | SERVFAIL after 4 s | `an_ixfr_is_refused_in_time_by_a_site_that_has_not_seen_the_last_tick` |
| Four AXFRs that waited for the tick made every IXFR fail | They held their places while they waited | A place is taken when the version is there. Waiting AXFRs have a count of their own | `an_axfr_that_waits_for_the_tick_takes_no_place_from_an_ixfr` |
| Of eight slow IXFRs, four had no byte after 20 s | The wait for a place had no limit | SERVFAIL after at most 4.5 s | `an_ixfr_that_finds_no_place_is_refused_in_time` |

Refusing the fifth IXFR at once would be simpler. But all IXFRs begin at the same moment of a second, so five secondaries would then always collide.
