# Secondaries are notified again

**The problem.** A site sent one NOTIFY for each serial, with or without a lease, and stopped at any reply or after five tries. After an outage of 4 s that followed an update, it had answered the refresh with SERVFAIL.
BIND, Knot and NSD still denied the new name four minutes later, and would have waited for the SOA's retry time. A busy zone hides this.

The kind is wider: a refresh also fails if the transfers are all taken, if a handover cuts it off, or if the path to the secondary is down for longer than the five tries.

| Option | |
|---|---|
| Notify again when the lease is back | Mends the outage, and none of the rest |
| Count the refreshes that were refused or broke off | Misses those that never arrived, and plain SOA queries, which take the ordinary path |
| Repeat until a transfer to that address is complete | Secondaries share addresses, transfer from other ones, and take a serial from any of their primaries |
| Ask the secondary for its serial | It need not answer this server's queries |
| **Remind at intervals that double, and begin again with each serial and each return of the lease** | Kept. It needs to know nothing of why a refresh failed |

No NOTIFY goes out without a lease, and one that gets no reply is repeated without end, after pauses of up to 8 s.

**Result.** The three secondaries had the name within 0.8 s of the end of the outage in three rounds, and within 1.6 s in an earlier run. After a failure that the site does not notice, a secondary waits about as long again as that lasted.

**Cost.** An idle zone sends each secondary 14 reminders on its first day, each of which causes one query.

**Tests.** Those in `server/src/secondaries/notify.rs`, `a_secondary_is_notified_when_the_lease_is_back_and_reminded_after_its_reply`, and `secondaries_catch_up_after_an_outage_that_follows_the_last_update`, which fails on 0.2.0.

**Tried against it** with a site and its mirror as primaries. Two of four sites were paused for 6 s, then three for 1.5 s, and then the mirror's own replica for 5 s, each just after an update.
Within 1 s of each outage's end both had sent a NOTIFY, and the transfer that followed had the update.
