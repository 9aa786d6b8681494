# Bug 1540: `history` told a suffix's changes as those of a name below it

A model that tested the fix of [bug 1441](bug-1441-history-of-glue.md) found it before the release.

**How it showed.** `shop.org` was deleted, and another registrar took `org`. The history of `shop.org` then ended with "created".

**Cause.** A name may have been glue of those above it, so their pages are merged in. An event did not say from which page it came.

**Fix.** Such an event begins with the other name.

**Test.** `the_changes_of_a_name_above_bear_that_name`.
