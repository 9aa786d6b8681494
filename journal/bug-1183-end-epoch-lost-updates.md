# Bug 1183: `end-epoch` lost saved updates

**Found by** a model that tested an attempt to fix [bug 96](bug-96-replayed-finalization.md).

**How it showed, and its cause.** Sites executed proposals that had only been accepted, and acknowledged their updates with no vote on any disk. After a restart before the seal, all seven denied those names.

**Fix.** The attempt was undone before any release had it, so no code is left to test.
