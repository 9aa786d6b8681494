# Bug 49: the warden took the fifth vote away

**How it showed.** With two sites down, a slow recovery had the warden suspend or restart a sound replica, and updates stopped for about 6 s and one load of the zone. It had no reproducer.

**Cause.** The warden acted first and looked afterwards. Its scout took a log that moved at three other sites for one that could do without this site, and a candidate without room needed no scout at all.

**Fix.** One rule now covers every suspension, loan and restart: the warden takes no vote from a cluster that saves updates and has none to spare. The scout that watched for a standstill during a
suspension now watches throughout a slow recovery. The replica is suspended only when five other sites show new seals, and is not restarted while only three or four do. A hostile replica gains nothing
within two faults, since five other sites are then correct. A finding expires after 3 s, so starving the scout does not keep a replica from being restarted.

**Tests.** warden: `no_replica_is_suspended_until_a_scout_has_seen_that_its_vote_is_spare` and `a_replica_whose_vote_is_needed_runs_on_...` fail without the rule. septet: `a_replica_whose_vote_is_needed_is_not_suspended_...` fails at `91a8ce8`.
The scout's counting has unit tests, and the warden's model has the scout's finding as one more step.

**Cost.** A candidate without room waits up to 3 s longer for its share. With two other sites down, a recovery that needs a suspension waits until one of them is back. A thief who can keep the scout from hearing five sites is
never suspended, where before it had to keep it from hearing three, and a candidate that found no room had it suspended without any scout. That widens a part of [bug 41](bug-41-thief-holds-on.md). `septet replica --standstill` is now `--watch`, and has two more reports.

**Still open.** While the log stands still, the warden restarts its replica 20 s after a ticket and once a period, in case it withholds its vote. If the quorum returns just then, updates wait for one load of the zone. Until the first
new seal the two cases look the same from the site, and we found no way to tell them apart. `known_bug_49_a_replica_is_restarted_just_as_its_quorum_returns` shows it. A second site that fails during a suspension also
stops updates for up to 5 s and one load, but that is three faults.
