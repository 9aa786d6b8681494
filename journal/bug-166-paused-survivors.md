# Bug 166: wardens paused the survivors of an outage without need

**How it showed.** `survivors_answer_every_query_while_their_replicas_are_restarted` failed once on a busy machine: site 1 refused a query. Of four survivors, site 4 was taking over 2 s to restart for its overdue recovery,
and site 3's warden had paused its replicas for a scout, for a whole second. That left site 1 with the pledge of one peer, and it needs two.

**Cause.** A scout that heard fewer than five sites and no move took itself for blind, so each survivor was paused about 5 s after its restart. With a period of 30 s that is just after the next site's restart.
But three sites that show the same seal twice are no sign of a thief: one of them is correct, and sees no move either.

**Fix.** Such a scout is not blind, and so asks for no pause. It costs nothing.

**Test.** septet: `no_replica_is_paused_for_a_scout_that_hears_three_sites_stand_still` was seen to fail without the fix. In the failed run each survivor that had got so far was paused after its first restart, and in a run with the fix none was.

**What is left.** With only three survivors the pause remains, since two sites that stand still may be hostile. And a site has too few pledges whenever fewer than two peers run, as when two restarts overlap.

**An attempt to break it,** by reading only. A thief gains nothing: before, it needed three of five sites that are heard not to rise, and now it needs three that show the very same seal. One of those is still correct.
But the fix only narrows the case that showed. A scout of four survivors that looks while a peer takes over 2 s to restart, or beside one that ignores scouts, hears two, and has its site paused for that one second.

**Tried against the fix, by running.** On the rule alone, all combinations were tried of which of four moving sites are heard or known, and of five kinds of reply from two hostile ones. The scout always saw the move, or knew that it was blind.

## Overlapping restarts

The same test failed again on a busy disk. A replica flushes its whole file system at its start, and so does its runtime, so one restart lasted until the next had begun.
Wardens now [take turns](bug-173-refusal-as-a-held-up-replica-restarts.md#taking-turns), however long a start takes. The remaining pause was [bug 690](bug-690-scout-pauses-three-survivors.md).
