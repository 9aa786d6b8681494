# Bug 361: a survivor that was ahead of the estate overlooked the new cluster

**Fixed.** It gave wrong answers, which were marked.

**How it showed.** In an attack on the fixes of bugs [127](bug-127-serial-falls-at-a-rescue.md) and [280](bug-280-dropped-testimony-hides-later-estates.md), on real processes. A cluster was founded on an estate that lacked twenty serials of a late survivor's.
That survivor heard the new cluster's seal from a dealer, and went on denying what the new cluster had saved.

**Cause.** It learns of a successor only by a higher serial, and the successor's began just above the estate's.

**Fix.** A founding adds 2²⁴ to the serial, besides its step.

**Test.** `a_survivor_that_is_ahead_of_the_estate_learns_of_the_new_cluster` is the first case, and was seen to fail without the fix.

**Cost.** The serial leaps, so one that was written as a date no longer reads as one. The first state of a new cluster has changed, which is part of format 6: a founding that an earlier commit proposed must be proposed again.

**Its limit.** The lead covers a testimony that is up to 16 million serials ahead of the estate.

**Attempts to break it** found nothing.

- By running, on real processes: four sites were rescued twice in a row, each time with a renewal and a founding. The first serials were 2³¹ − 8, 2³² − 6, and one that the first founding takes to just past 2³².
  No serial fell by RFC 1982, every saved update was served, and the survivors refused once their successor served.
- By running: the promise check's `rescue`, at its light load, with seed 9440600 at bca1992. No answer was wrong, no serial fell and no update was lost, at a site or a guard. 469 queries were refused against rule 4,
  all in the 2.1 s after the loss ([bug 120](bug-120-refusals-when-an-outage-begins.md)).
- By reading: a secondary's serial is compared by RFC 1982, and one that the new cluster never had gets the whole zone. A guard goes by heights, which the fix has not changed. No document still describes the old serial.

The lead was the same for each founding on one estate, which is [bug 366](bug-366-second-founding.md). It now grows with the step.
