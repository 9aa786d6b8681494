# Bug 366: a second founding goes back behind a first one that has served

**Partly open.** It loses saved updates, and the serial can fall. It takes the loss of two clusters, or a wrong use of `--abandon`.

**How it showed.** By reading, after the fix of [bug 361](bug-361-late-survivor-overlooks-its-successor.md). [The runbook](../docs/runbooks/refound.md) allows `--abandon` for a successor that is lost for good, which may have served.
`rescue deal` refuses only while five of its sites answer, and not at all at a survivor that has not dealt to it. The second successor starts from the old estate.
So it lacks what the first has saved, and its first serial was higher than the first's only by the difference of their steps, which is mostly one. Its answers are not marked.
This is not [bug 127](bug-127-serial-falls-at-a-rescue.md), which is about what the survivors show.

**Cause.** The old survivors have none of the successor's data, and each founding added the same lead to the estate's serial.

**What protects you.** Give up only a cluster that has never served. If one has, and three of its sites are left, rescue that one from those.
If not, have the registrars send their updates again, and make each secondary transfer the whole zone. Once the old shares are erased, no second founding is possible.

**Fix.** A founding adds the lead of 2²⁴ once for each step, up to 64 times. That keeps the leap within the bounds of RFC 1982.

**Test.** `a_second_founding_begins_above_the_serials_of_the_first` was seen to fail without the fix. The scene was not played on real processes, and nobody else has tried to break the fix.

**Cost.** The serial leaps further after renewals. The first state of such a cluster has changed, which is part of format 6.

## What remains

Updates whose every copy is lost cannot be saved. The serial still falls if the first successor had over 16 million versions, or was founded after 63 renewals
(`known_bug_366_a_second_founding_begins_above_a_first_that_has_served_for_long`). No fixed lead is enough, since serials wrap and the old survivors do not know how far it got. The operators could name a serial in the proposal, which was not built.
