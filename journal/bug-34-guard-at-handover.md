# Bug 34: a guard failed queries at a handover, and never sent an update that was signed for 9 s

**How it showed.** With two sites silent, queries that were open when the keys changed got SERVFAIL, though five sites served. An update whose SIG(0) had 9 s left got SERVFAIL at once.

**Cause.** A query was put only to the connections that existed when it came, and began anew only once all of them had replied or closed. The silent ones did neither.
The client stopped sending a quarter of the signature's lifetime before its end, and that lifetime included the minutes by which it was dated back.

**Fix.** A query stays open until its deadline, and is put to every site that connects meanwhile. The code that guessed whether keys were changing is gone. The client's margin is a quarter of the time that is left.

**Tests.** client: `a_query_is_asked_again_under_new_keys_while_two_sites_are_silent` and `an_update_that_is_signed_for_a_few_seconds_is_relayed`. Both failed before the fix.

**Reproducers.** `guard-short-signature` holds. `guard-servfail` has not confirmed the fix. On three shared cores it overloaded the cluster, updates took 6 s at the median, and the guards failed seven queries in ten.
With an eighth of its questions and 12 handovers it holds, but so does the old code. The guards' slowest answer was then 0.33 s, and 0.71 s before the fix.

**Cost.** A guard that is cut off says SERVFAIL after 1.5 s, and not at once.

## Marked data, which changed with this

Resolvers ignore the mark, so a guard no longer passes on marked data at the word of one site. In either mode f + 1 sites must bear a marked answer out, each unmarked or with the word that it knows of an outage.
That answer is also given without EDNS. All else gets SERVFAIL, unless the guard has `--serve-stale`, which is for one or two survivors. The serial in a denial must be as new as that in an SOA answer,
which can cost a denial another round trip under load. The tests are in `guard/outage.rs`, where three of four failed before the change, and `the_serial_in_a_denial_includes_every_saved_update`,
which fails when equal leaves count for a denial.

## An attempt to break it

An independent reviewer read the loop of a query for a way to spin or to outlast its deadline, and found none. `guard-servfail` was not run again.
The marked answers were tried on real sites, which showed [bug 62](bug-62-guard-shows-a-doubted-serial.md).
