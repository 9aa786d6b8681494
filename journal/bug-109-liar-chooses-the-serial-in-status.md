# Bug 109: one hostile site could choose the serial that status reports for the zone

**How it showed.** It was found in an attempt to break the fixes of [bug 39](bug-39-small-untruths.md). Under load the honest sites report several heights. A liar that named a height between them
could pair it with any serial, and `septet status` gave that as the zone's.

**Cause.** Serials wrap around, so status ranked the reports by height, and took the serial of the third.

**Fix.** The serials themselves are ranked, by their distance from the one that is nearest to all others. The third highest then lies between those of two honest sites.

**Test.** septet: `liars_at_a_height_between_the_others_cannot_choose_the_serial`, which was seen to fail without the fix.

**Cost.** None.
