# Bug 32: a registrar was refused for good because others had used up the pool of quotas

**How it showed.** By reading, and a test of the ledger asserted it. Once four registrars had filled their default quotas, any other that had grown by 4 MiB got REFUSED with
"your quota is full", and a receipt, though it was far within its quota.

**The cause.** Execution took the lesser of what the quota and the pool left, and refused an update beyond that, whichever of the two it was.

**The fix.** While the pool leaves a registrar less than its own quota does, an update that does not fit gets no outcome. The sites drop it, and say SERVFAIL with the new
error 49156, which names the pool. The same bytes are saved once there is room.

**The tests.** `an_update_for_which_others_have_left_no_room_is_not_refused_and_is_saved_once_there_is_some` and
`the_sender_of_an_update_that_is_crowded_out_is_told_why_and_may_send_it_again`.
Each failed without its fix. There was no reproducer on real processes.

**What is left.** Such a registrar still cannot grow until the operators give it a quota by name. That cannot be helped while the default quotas add up to more than a site's memory:
400 of them are 200 GB. Without the pool, the same registrars could end all sites at once.
See [below](#equal-shares).

**The cost.** Execution gives another result for such an update, so this release cannot share a cluster with the last. Each time that the update is sent again, it is ordered
and tried again, within its registrar's share.

**An attempt to break it.** A reviewer who had not written the fix read it for a refusal that rests on the pool, and for two verdicts on one update, and found neither. A hostile leader can propose a crowded-out update again, and its
registrar is charged for that. The debt in the fair queue is at most 100 ms, and that for large delegations ends when the bucket is empty, since the replay then waits too. The changed test of the pool is stricter than it was.

**A review of the limit.** The argument shows only that 400 quotas of 512 MiB cannot all be honoured. But the pool is four quotas whatever the memory and however few the registrars, and the test has five.
A default quota that is a share of a pool which the operators set could always be honoured. That was not built, so the bug is a known issue again.

## Equal shares

From level 10 the books count the registrars that have the default quota, and each keeps an equal share of the pool whatever the others use. That is 205 MiB among ten, and the old 4 MiB from 512 on. Each quota that is set by name raises the others' shares.
`a_registrar_within_its_share_can_grow_although_others_have_used_up_the_pool` has the scene of the old expected failure.

| Option | Result |
|---|---|
| The default quota is only the share | It can always be honoured. But a large registrar among 400 would be refused at 5 MiB, where it can now grow by 512 MiB, and each admission would lower all quotas. Not built |
| No pool | Some more registrars fill the sites' memory, and then all updates but deletions stop. Not built |
| **The share is certain, and the rest is first come, first served** | Kept |

**The cost.** Registrars with the default can store up to eight quotas together. That was four, and 4 MiB for each further registrar.

**What is left.** Beyond its share a registrar still depends on the others: `known_bug_32_so_can_one_that_is_beyond_its_share_and_within_its_quota`.
