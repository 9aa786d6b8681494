# Bug 361: a survivor that was ahead of the estate overlooked the new cluster

**Fixed.** It gave wrong answers, which were marked.

**How it showed.** In an attack on the fixes of bugs [127](bug-127-serial-falls-at-a-rescue.md) and [280](bug-280-dropped-testimony-hides-later-estates.md), on real processes. A cluster was founded on an estate that lacked twenty serials of a late survivor's.
That survivor heard the new cluster's seal from a dealer, and went on denying what the new cluster had saved.

**Cause.** It learns of a successor only by a higher serial, and the successor's began just above the estate's.

**Fix.** A founding adds 2²⁴ to the serial, besides its step.

**Test.** `a_survivor_that_is_ahead_of_the_estate_learns_of_the_new_cluster` is the first case, and was seen to fail without the fix.

**Cost.** The serial leaps, so one that was written as a date no longer reads as one. The first state of a new cluster has changed, which is part of format 6: a founding that an earlier commit proposed must be proposed again.

**Its limit.** The lead covers a testimony that is up to 16 million serials ahead of the estate. Nobody else has tried to break the fix.
