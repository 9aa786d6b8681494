# Bug 301: secrets that were out of reach at a handover were not erased

**Fixed.**

**How it showed.** It was found by reading, beside [bug 300](bug-300-failure-reported-after-its-cause.md), and then shown in a unit test. If `secrets/` could not be entered at the moment of a handover,
as after a wrong `chmod`, the warden reported that it could not remove the old share. Once the mode was right, the report ended, and the share stayed on the disk. The same held for `data/`.

**Cause.** A removal spares a folder that has been put in the place of its own. It learned which was its own by looking when it began. It saw none then, and so took its own for another later.

**Fix.** It takes its own folder from the warden's inventory, which has known it since it was made.

**Test.** `secrets_that_were_out_of_reach_at_the_handover_are_erased_later` was seen to fail without the fix.

**Cost.** None.
