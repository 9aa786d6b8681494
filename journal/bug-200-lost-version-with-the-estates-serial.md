# Bug 200: a survivor took any version with the estate's serial for the estate

**How it showed.** In a test that was written to break the fix of [bug 177](bug-177-copied-version.md). A cluster was rolled back, saved another update, and was then rescued. A hostile survivor had kept a version of the lost history
with the estate's serial, and handed that over as a renewal. The survivor that copied it served the lost name and denied the saved one. So one serial stood for two contents.

**Cause.** The server compared only the serials. And one that had not settled compared a copied version with nothing.

**Fix.** A version is the estate's if it ends in the same block. Any other is compared with the estate record by record, and its serial is shown only if nothing differs. Without an estate it is compared with the site's own testimony.

**Test.** `a_survivor_does_not_take_a_version_of_a_lost_history_for_its_estate` was seen to fail without the fix.

**Cost.** The head of `rescue/estate` holds the block's digest in place of the serial. A survivor that lacks only empty blocks now also loads the estate for a moment.

**What is left.** Such a gift still displaces the testimony at a restart, so the names that differ are refused until the file is deleted or replaced.

**An attempt to break it,** by reading only, found nothing. A seal covers the digest, and any other version answers only where it agrees with the estate.
