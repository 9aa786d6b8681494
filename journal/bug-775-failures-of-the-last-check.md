# Bug 775: no entry named some failures of the last check of 0.1.0

**Open. Found by** a model that compared [that check](last-check.md) with the list of bugs.

**How it showed.** `blackhole` had 132 late updates, `world` 10, and `bridges` 49 late answers. Sites also refused queries later in an outage.

**Cause.** The scenarios [were run again](check-after-level-8.md). The refusals are [bug 1100](bug-1100-saved-and-never-sealed.md), and the late answers [bug 124](bug-124-late-answers-when-an-outage-ends.md).
The late updates did not recur, but those runs had a lighter load, so their cause is not known. The same page has further failures on busy cores that were not diagnosed.

**Fix and test.** None beyond those of the two bugs.
