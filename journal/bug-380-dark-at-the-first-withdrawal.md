# Bug 380: the first withdrawal left the zone dark

**Fixed, for a site that withdraws while it runs.** No answer was wrong.

**Cause.** `rescue withdraw` needed the warden stopped. With three survivors, the other two then had two pledges, and refused until each had withdrawn too. Nobody answered until the first had loaded its testimony.

| Option | Why not |
|---|---|
| Set `serve_stale` at the other two first | Each restart is dark too, and the switch lets them give stale answers |
| The withdrawn site pledges | It would need its identity key, and the zone would still be dark while it loads |
| The command tells the others once the site is stopped | They cannot know that it released nothing after its last pledge |

**The fix.** The command now works beside a running warden. It makes the usual checks, and the warden writes the withdrawal to disk and starts no replica again. The replica then signs its pledges as *for good*, and lets no hold run out.
The others keep such a pledge when its giver falls silent. A second later the replica is stopped, and the testimony is taken as before. If that fails, the command can be run again.

**Tests.** `a_withdrawal_darkens_no_other_survivor_and_denies_nothing_if_the_lost_sites_return` runs on real processes. `only_a_pledge_that_was_signed_for_good_outlasts_its_giver` shows that nobody on the path can turn an ordinary pledge into one.

**Cost.** The check loads the zone once more, beside the replica, as a recovery does.

**What remains.** A site that is stopped first has told nobody, and two sites must refuse ([bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)). A survivor whose replica restarts forgets the pledge, and refuses until it has withdrawn. The first survivor answers by then.

**Attempts to break it,** by a model that had not written it, by reading, found no vote or release after a testimony. The warden answers `stop` only when it has killed and reaped every child, a candidate too.
It starts none once the withdrawal is on disk, and a replica ends with its warden. A replica may vote in the second before it is stopped, but its testimony is read afterwards.

`known_bug_380_two_survivors_serve_beside_one_that_was_stopped_before_its_withdrawal` shows what remains.
