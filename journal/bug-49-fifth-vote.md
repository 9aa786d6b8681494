# Bug 49: the warden took the fifth vote away

**How it showed.** With two sites down, a slow recovery had the warden suspend or restart a sound replica, and updates stopped for about 6 s and one load of the zone. It had no reproducer.

**Cause.** The warden acted first and looked afterwards. Its scout took a log that moved at three other sites for one that could do without this site, and a candidate without room needed no scout at all.

**Fix.** One rule now covers every suspension, loan and restart until the recovery is overdue: the warden takes no vote from a cluster that saves updates and has none to spare. The scout that watched for a standstill during a
suspension now watches throughout a slow recovery. The replica is suspended only when five other sites show new seals, and is not restarted while only three or four do. A finding expires after 3 s, so starving the scout does not keep a replica from being restarted.

**Tests.** warden: `no_replica_is_suspended_until_a_scout_has_seen_that_its_vote_is_spare` and `a_replica_whose_vote_is_needed_runs_on_until_...` fail without the rule. septet: `a_replica_whose_vote_is_needed_is_not_suspended_...` fails at `91a8ce8`.
The scout's counting has unit tests, and the warden's model has the scout's finding as one more step.

**Cost.** A candidate without room waits up to 3 s longer for its share. With two other sites down, a recovery that needs a suspension waits until it is overdue. `septet replica --standstill` is now `--watch`, and has two more reports.

**Still open.** While the log stands still, the warden restarts its replica 20 s after a ticket and once a period, in case it withholds its vote. If the quorum returns just then, updates wait for one load of the zone. Until the first
new seal the two cases look the same from the site, and we found no way to tell them apart. `known_bug_49_a_replica_is_restarted_just_as_its_quorum_returns` shows it. A second site that fails during a suspension also
stops updates for up to 5 s and one load, but that is three faults.

An overdue recovery takes the vote all the same, because of [bug 69](bug-69-silent-sites.md). `known_bug_49_an_overdue_recovery_takes_a_vote_that_is_needed` shows it.

## An attempt to break it

At first the rule also held for an overdue recovery. An independent reviewer broke that with two silent sites, which is bug 69. The model never
reported a needed vote while a thief was at the site. That exception is gone. Someone who answers in the name of a site that is down can feign a spare vote by relaying seals, which costs
one suspension that ends when the log stands still. A feigned need now delays a recovery only until it is overdue.
