# Bug 1182: a site never voted again, and the status called it sound

**Found by** a model that tested an attempt to fix [bug 96](bug-96-replayed-finalization.md).

**How it showed, and its cause.** A site that had obeyed `end-epoch` alone waited for a later epoch, and reported no problem. The next fault stopped all updates.

**Fix.** The attempt was undone before any release had it, so no code is left to test.
