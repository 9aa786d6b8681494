# Bug 69: two silent sites kept a thief in place

**How it showed.** The fix of [bug 49](bug-49-fifth-vote.md) caused it. A replica filled its disk, and two other sites voted but took no call at their transfer ports. The replica's
first process still ran 170 s after its recovery had begun, at a period of 60 s. One hostile site is enough if the thief can hide a single correct one from the scout.

**Cause.** A scout that heard three or four sites took the vote for a needed one. The warden then neither restarted nor suspended the replica, without a limit in time.
Nor did it pause the replica, since such a scout does not count as blind.

**Fix.** That part of the fix is undone. An overdue replica is restarted whatever a scout says, and is suspended once three sites have shown new seals for 20 s. Before a recovery is
overdue, the rule of bug 49 holds. No rule can do both: two silent sites that vote look like two that are down, until the replica stays away.

**Tests.** warden: `sites_that_keep_silent_towards_the_scout_keep_no_replica_in_place` fails without the fix. septet: `three_sites_show_that_the_log_moves_and_two_do_not`.
The warden's model now lets a thief's vote seem needed.

**Reproducer.** `silent-sites.py` now ends with "site 1 was replaced after 88 s".

**Cost.** With two sites down and a recovery that is overdue at a third, updates wait twice in each period, as they did before bug 49 was fixed: for one load of the zone, and
for 5 s and another load. In one run with a small zone on a nearly full disk, the longest wait was 7 s, and the recovery then went through. That is less bad than a thief who stays.

## An attempt to break it

A reviewer who had not written the fix looked, as a thief inside the sandbox, for another finding or report that spares an overdue replica. The restart depends on none, except on a disk on which nothing could start, which a replica cannot feign.
The suspension that follows, which a thief whose files break in again must also avoid, had two gaps: a scout that cannot work, and a token that times out. Both were found by reading, and are closed under [bug 41](bug-41-thief-holds-on.md).
Two sites that stop voting whenever the replica is away end each suspension, but then no quorum is left to replace it either.
