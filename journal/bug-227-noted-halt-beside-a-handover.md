# Bug 227: a restarted site pledged its noted halt although it could release a later handover

**Fixed, and halts have since been [removed altogether](bug-229-halts-across-a-split.md).** It was found by reading the fix of [bug 176](bug-176-denials-without-soa.md) together with that of bug 210, before the first was merged.

**How it showed.** In a unit test. A replica that had the note of a halt, and went by a later handover which it knew to be final, still said that it had halted. No serial was made to fall with that.

**Cause.** Its pledge then allows the release of all blocks up to the handover. So the halt was no longer held by the pledge that told of it. The rule that nobody halts beside an unsealed handover was not applied to the note.

**Fix.** At first the rule was applied to both. Now there is no note, and no pledge tells of a halt.

**Test.** A unit test of the note was seen to fail without the first fix, and has gone with the note. The simulator checks in all its scenes, also those with handovers in an outage, that no serial falls.

**Cost.** That of bug 229.
