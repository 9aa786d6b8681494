# Bug 64: an early seal ended a guard's answers for the rest of an outage

**How it showed.** It was found by reading, and then shown on servers with set views. Two hostile sites have a seal that no honest survivor has. While the guard hears only one honest site, it passes on
the serial of that version, marked. It then refused every query, though three honest sites served the version before.

**Cause.** The guard's floor was one height, and held for all answers. The guard cannot tell two liars with an early seal from two honest sites beside one that lags, so it cannot keep the floor from rising.

**Fix.** If the guard has an earlier version with the same serial in hand, the floor rises only to that. This covers the seals of an idle zone.

Otherwise the floor holds only for serials. If no proof at the floor is to be had, the guard answers from a lower version that f + 1 sites find new enough: marked, and a denial without its SOA.
Only a query for the serial itself gets SERVFAIL, as it does at a site that doubts its serial. A second floor, of the highest version passed on that f + 1 sites had exposed, holds for all answers.
Liars alone cannot raise that one, and it keeps out the data of a cluster that has been restored from a snapshot.

**Tests.** client: `an_early_seal_with_the_same_serial_does_not_end_the_answers_in_an_outage` and `an_early_serial_ends_only_the_answers_that_would_show_a_lower_one`. Both fail without the fix.
`an_outage_takes_no_answer_below_what_three_sites_have_exposed` pins the second floor, also across a restart.

**Cost.** A guard writes a second file of 16 bytes for each version. Two hostile sites that say nothing can hold each such answer up for 1.5 s.
