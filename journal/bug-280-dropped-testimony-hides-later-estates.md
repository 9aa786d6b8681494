# Bug 280: a testimony that was given up hid a later estate

**How it showed.** In a test that was written to break the fix of [bug 127](bug-127-serial-falls-at-a-rescue.md), on real processes. A survivor settled with `--drop-own`, and served the renewal of the lower estate.
Another then settled a later one, and showed its serial. The first was in reach and heard of it, but went on showing the earlier serial.

**Cause.** It took every serial up to that of its own testimony for one of which it lacked nothing. That also hid the first versions of a new cluster.

**Fix.** Only the serials of its estate and of its renewal count.

**Test.** `a_survivor_that_has_given_up_its_testimony_still_learns_of_a_later_estate` was seen to fail without the fix.

**Cost.** A survivor that hears of the seal which it has given up now refuses all queries, as the others already did. `serve_stale` ends that.

**An attempt to break it,** by reading only, tried a survivor that has not settled, a renewal that is later than the estate, and a seal that is heard while a view waits for its notice. It found nothing.

**By running,** on real processes, a wrong clock found [bug 360](bug-360-early-date-hides-a-later-estate.md), and a late survivor [bug 361](bug-361-late-survivor-overlooks-its-successor.md).
