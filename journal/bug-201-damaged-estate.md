# Bug 201: a damaged estate brought the denial of a saved update back

**How it showed.** In tests that were written to break the fix of [bug 179](bug-179-survivor-denies-saved-updates.md). A survivor with an old disk had settled, and refused a name that its version lacked. Then its file `rescue/estate` was damaged.
After a restart it denied that name. That happened if the file had lost its end, and also if the serial in its head had become that of the old version, for which one bit can be enough.

**Cause.** A survivor that could not read its estate went by its own disk, as if it had never settled. And nothing checked the serial in the head.

**Fix.** It refuses all queries until `rescue settle` is run again, unless `serve_stale` is set, or the head shows that its version is the estate's. The head now holds a [digest](bug-200-lost-version-with-the-estates-serial.md), which no damage makes that of another block.

**Tests.** `a_survivor_whose_estate_has_lost_its_end_denies_no_saved_update` and `a_survivor_whose_estate_has_a_damaged_head_denies_no_saved_update` were seen to fail without the fix.

**Cost.** That survivor is dark meanwhile, and says why in its log. One whose file is gone altogether counts as not having settled.

**An attempt to break it,** by reading only, found nothing.
