# Bug 228: a stray file in `halt/` kept a replica from starting

**Fixed, and halts have since been [removed altogether](bug-229-halts-across-a-split.md).** It was found in an attempt to break the fix of [bug 176](bug-176-denials-without-soa.md), before that was merged.

**How it showed.** On real processes, with a file `halt/0000000000000000.bak`, the replica ended at its start with "cannot list halt: partition corrupt".

**Cause.** The new folder was missing from those out of which a replica moves strays before it opens them.

**Fix.** At first it was added to them. Now no replica opens that folder.

**Test.** `a_stray_file_beside_the_note_of_a_halt_does_no_harm` was seen to fail without the first fix. It has gone with the folder.
