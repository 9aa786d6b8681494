# Bug 1535: a withdrawn survivor on a read-only disk refuses after a restart (open)

A model that tested the fix of bug 1442 found it. That fix caused it.

**How it showed.** One of three withdrawn survivors was restarted within a second, on a disk that had become read-only. It logged a long absence, all three refused, and `site confirm-disk` could not write.

**Cause.** The file `rescue/present` is read through a descriptor for writing. And a minute after the fault it would show an absence anyway.

**No fix was built.** Such a site cannot store news of a successor either, so it cannot tell that it has none. But its administrator's word should reach it without a file. The fix of 1442 stays, since that bug gave wrong answers.

**Test.** `known_bug_1535_a_survivor_on_a_read_only_disk_is_present_after_a_quick_restart`.
