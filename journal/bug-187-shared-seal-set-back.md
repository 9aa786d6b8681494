# Bug 187: one guard could make another forget a roster

**How it showed.** It was found in an attempt to break the fix of [bug 162](bug-162-restart-forgets-the-roster.md), and shown on servers with set views. Two guards shared a state folder. One had seen a later roster. The other heard only
a site that was cut off and a thief with two old keys, and wrote their seal over the file. After a restart the first took the earlier roster again, and gave a stale answer, marked.

**Cause.** A running guard wrote what it knew, whatever the file had come to hold.

**Fix.** It reads the file first, and keeps the later seal and the higher stored version if both are of one history. A rollback that is reported or accepted is written as before.

**Test.** client: `a_guard_that_is_kept_behind_does_not_make_another_forget_a_roster`, which was seen to fail without the fix.

**Cost.** One more read of the file each second.

**An attempt to break it,** by reading only, found nothing beyond that moment. To be written as before, a guard that is kept behind must report a rollback, which takes a true fork or five sites of one roster.

**Tried against the fix, by running.** That moment is [bug 256](bug-256-two-guards-write-at-once.md), and a seal of another history is [bug 255](bug-255-guard-erases-anothers-history.md). Both are fixed.
