# Bug 1180: `end-epoch` could not be submitted below level 8

**Found by** a model that tested an attempt to fix [bug 96](bug-96-replayed-finalization.md).

**How it showed, and its cause.** `submit` demanded level 8, which a stalled cluster cannot reach. Only the replica had an exception for this order.

**Fix.** The attempt was undone before any release had it, so no code is left to test.
