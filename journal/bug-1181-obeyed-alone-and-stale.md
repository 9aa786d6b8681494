# Bug 1181: a site that had obeyed `end-epoch` alone gave stale answers

**Found by** a model that tested an attempt to fix [bug 96](bug-96-replayed-finalization.md).

**How it showed, and its cause.** The old epoch moved on, and saved an update at the height of the order's block. The site denied that name for 1.9 s, unmarked. Leases know only heights, and it had fenced a block that was not final.

**Fix.** The attempt was undone before any release had it, so no code is left to test.
