# Bug 686: mirrors stayed dark while the status said OK

**Found by** two models, which tested the mirrors and leads from reading.

| How it showed | Cause | Fix |
|---|---|---|
| With a wrong or busy `[mirrors] listen`, the status no longer named the mirrors | The replica dropped their list with the port | They stay in the status, as down. A new address that the machine lacks is rejected like the others. One that has worked is bound even while it is absent |
| Under a limit of 1,024 files, a mirror was not started again | Its warden kept that limit, and tried only a successor, which needs new sockets | It raises the limit, and restarts before it replaces |
| Guards and withdrawn sites kept few connections | They kept that limit too | They raise it |

Since [bug 652](bug-652-mirror-dark-after-a-rollback.md), a mirror that refuses is a warning whatever the cause. A confined process cannot bind, so a replica that found its port busy tells its warden. That begins another recovery as soon as the other port is free, or under `stop_first` at the site's next turn.
`a_mirror_answers_after_a_recovery_at_which_its_port_was_busy` was the expected failure. The mirrors refuse for as long as that recovery takes.
Giving the candidate up was rejected, since whoever holds the port could then put off the recovery.

**Tests.** `mirrors_whose_port_is_taken_stay_in_the_status` and `a_mirrors_warden_a_guard_and_a_withdrawn_site_raise_their_limit_on_files`.
