# Bug 49: the warden took the fifth vote away

**How it showed.** With two sites down, a slow recovery had the warden suspend or restart a sound replica, and updates stopped for about 6 s and one load of the zone. It had no reproducer.

**Cause.** The warden acted first and looked afterwards. Its scout took a log that moved at three other sites for one that could do without this site, and a candidate without room needed no scout at all.

**Fix.** One rule now covers every suspension, loan and restart until the recovery is overdue: the warden acts only when a scout has seen that the log does not depend on the replica's running on. A scout watches throughout a slow recovery.
The replica is suspended only when five other sites show new seals. It is restarted only then, or when four other sites, [and no more](bug-173-refusal-as-a-held-up-replica-restarts.md), have answered every call for 10 s and have sealed nothing, as when it withholds the fifth vote.
So it is not restarted in an outage, which may end at any moment, nor in the first 10 s after one.

**Tests.** warden: `no_replica_is_suspended_until_a_scout_has_seen_that_its_vote_is_spare` and `a_replica_whose_vote_is_needed_runs_on_until_...` fail without the rule, and `a_replica_is_not_restarted_just_as_its_quorum_returns` failed as a known bug at `53f28cc`.
septet: `a_replica_whose_vote_is_needed_is_not_suspended_...` fails at `91a8ce8`. The scout's counting has unit tests. The warden's model checks the rule, and finds the mutant `restarts-in-outage`.

**Cost.** A candidate without room waits up to 3 s longer for its share. With two other sites down, a recovery that needs a suspension waits until it is overdue. A thief that starves the scout, or is at one of the survivors of an outage, is restarted when
its recovery is overdue, and not 20 s after the ticket. `septet replica --standstill` is now `--watch`, and has five more reports.

**What cannot be fixed.** An overdue recovery ends its replica once a period, whatever a scout sees.

Take two sites that do not vote, and a third whose recovery does not end, say on a full disk. Its replica votes, so updates are saved. That replica may be correct, or it may be a thief that has filled the disk and votes as a correct one would.
The warden, the scout and every other site see exactly the same in both cases, so the warden must do the same in both. If it spares the replica, the thief stays for as long as the two sites stay away, which they choose if they are its accomplices. If it
ends the replica, four voters are left until a new process has loaded the zone. So either a thief is gone within a bound, or the fifth vote is never taken. [Bug 69](bug-69-silent-sites.md) chose the first. The same holds for an
outage: a restart that comes once a period may come just as the quorum returns. Only a second process of the same incarnation that had loaded the zone in advance could bring the gap under 2 s, at the price of memory for three zones. It was built later, as [the understudy](bug-781-restart-of-a-needed-replica.md#the-fix-an-understudy).

A second site that fails during a suspension also stops updates for up to 5 s and one load, but that is three faults.

## An attempt to break it

At first the rule also held for an overdue recovery. An independent reviewer broke that with two silent sites, which is bug 69. The model never
reported a needed vote while a thief was at the site. That exception is gone. Someone who answers in the name of a site that is down can feign a spare vote by relaying seals, which costs
one suspension that ends when the log stands still. A feigned need now delays a recovery only until it is overdue.
