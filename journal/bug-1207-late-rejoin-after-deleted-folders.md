# Bug 1207: three deleted folders stopped updates for two periods

**Found by** a model that checked its record of requests under disk faults.

**How it showed.** `data/` was deleted at three of seven running sites. Updates had not resumed after 655 s (promise D60).

**Cause.** Only a new process can [rejoin](bug-24-three-old-disks.md). The scouts took the replicas without files for voters, so no vote seemed to be missed, and the restart waited until the recovery was overdue.
That start only found the votes lost, and the next came a period later.

**Fix.** By [the rule of bug 1205](bug-1205-restarts-after-deleted-folders.md), such a replica's vote is missed when four voters have stood still for 10 s. It is then restarted 20 s after its candidate's ticket, and once more as soon as it ends as unfit.
In the case above, updates resume within 30 s. That takes a scout of this release, which the warden runs from the old replica's program.

**Test.** lab: `three_running_sites_whose_data_is_deleted_rejoin_four_sound_ones`.

No test shows what remains under wardens of 0.1.0. The fault is in that program, of which the tests have only stored files, and a mock of it would test only the mock.
