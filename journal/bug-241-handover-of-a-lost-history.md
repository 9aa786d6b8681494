# Bug 241: a handover of a lost history kept saved updates out of the pledges

It came with [the fix of bug 210](bug-210-restart-in-an-unsealed-handover.md). It takes a rollback, one hostile site, and then an outage.

**How it showed.** An attack on that fix found it by reading, and a test of one replica shows the pledge. The stale answer was not played.
All sites are restored to a version shortly before a handover. As they start they ask for pledges, and a hostile site shows them that handover's finalization and blocks. It keeps them from their engines, so the log goes on in another history.
Until that history's next handover, their pledges listed none of its blocks. In an outage they would have denied each saved update that had no seal yet.

**Cause.** A replica went by a proven handover until its own log had reached that epoch, wherever the log went. And it took all other blocks of the earlier epoch for void, even those that it had executed.

**Fix.** A handover that is not executed counts only while the last executed block is among its ancestors. Even then it only adds to a pledge: the blocks that the replica has executed or voted for stay listed, and the pledge holds back all above the executed one.

**Test.** `a_handover_of_a_lost_history_keeps_no_saved_update_out_of_a_pledge`. Without the fix the pledge lacked the new block, both after the vote and after its execution.

**Cost.** The void blocks of [bug 67](bug-67-void-blocks-end-the-pledges.md) count towards the limit of 512 until the handover is executed, as they did before the fix of bug 210.

**Not covered,** by reading. A site that has executed nothing since the rollback, and is cut off, cannot tell that such a proof is of a lost history. Its engine could be misled in the same way: [bug 96](bug-96-replayed-finalization.md).

**An attempt to break it,** by reading only, found nothing. A proven handover stops counting as soon as the executed block is not among its ancestors, and until then it only adds to a pledge.
