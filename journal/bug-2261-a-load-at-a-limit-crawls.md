# Bug 2261: beyond a limit, a pipeline got one outcome a round

**Found by** a model that wrote none of the code. The [fix of bug 31](bug-31-precedence.md) caused it, and no release has it.

**How it showed.** `septet update --parallel` sent 1,000 updates that mostly met a limit, and then 200 that it did not concern. These are single runs on one machine, with the number of signatures that the sites ordered.

| Scene | Without reserves | With the bug | Now |
|---|---|---|---|
| A limit of 100 redirections | 1.0 s, 1,200 | 25 s, 8,887 | 1.0 s, 2,234 |
| A back end, for an owner whose quota is full | 0.3 s, 1,200 | 24 s, 9,457 | 0.5 s, 1,200 |
| The first, with a quota of 4,000 outcomes | all decided | 600 undecided | all decided |

**Cause.** With no room left, each update that had a reserve was out of turn. Only the oldest open one has none, so only that got the limit's refusal.

**Fix.** An update is out of turn at a limit only if it would fit there without its reserve. One that does not fit takes nothing from earlier updates, and is refused for good at once. This is a rule of level 10.

**Cost.** A reserve no longer helps an update that needs the room which an earlier open one frees. A hostile site can put it first and so have it refused, as it can for any other client. Near its own quota or brake a pipeline sends one update at a time, so that concerns back ends, and senders with several connections.
To prevent it, an update would have to sign what the earlier ones can free. Nearly every update deletes some record, so most loads would then crawl as before. That was not built.

**Test.** ledger: `a_hostile_leader_cannot_choose_the_update_that_fits_a_limit_which_has_just_filled`, for each of the three limits.
