# Bug 1402: a site whose token fails refused queries at each overdue restart (open if it hangs)

**Found by** a model that checked a record of requests against the promises.

**How it shows.** Four sound sites had 60,000 names and a period of 60 s. With its token pulled out, one site gave SERVFAIL for 0.15 to 0.5 s in each period. With a token that hung, it did so for 5.3 s more.
The manual said that such a site goes on answering.

**Cause.** The warden restarts an overdue replica, and [suspends it if the token times out](bug-41-thief-holds-on.md). It hands the queries to the candidate meanwhile. But a candidate without a ticket has no key that the other sites know, so they grant it no lease.

**Fix.** [An understudy](bug-781-restart-of-a-needed-replica.md#the-fix-an-understudy), the last option below, has since closed the gap of the restart. The suspension for a token that hangs remains.

| Option | Against it |
|---|---|
| No restart while the token fails | An intruder would stay for as long (B18) |
| No suspension for a token that times out | A thief that takes all cores causes that. It is bug 41 |
| The candidate answers without a lease | It could deny saved updates |
| The next process loads the zone before the last one ends | As in [bug 781](bug-781-restart-of-a-needed-replica.md). It would not mend the suspension |

**Test.** lab: `known_bug_1402_a_site_whose_token_hangs_answers_when_its_recovery_is_overdue`.
