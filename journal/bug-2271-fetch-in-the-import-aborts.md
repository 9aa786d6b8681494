# Bug 2271: a site that fetched the zone while held names moved into the books aborted

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A site that started with an empty folder during the import of 130 MB of held names ended with an overflow, until the import was over.

**Cause.** The fetch judged the zone's size by its segments and the lengths of their prefixes. Since the fix of [bug 2241](bug-2241-held-names-stop-a-restore.md), sealed versions hold the import's extra entries, whose keys share 96 bits.

**Fix.** Segments with such entries do not count for the estimate, and the sum saturates. Saturating alone would have found no room on any disk.

**Elsewhere.** `Subtree::receive` and the download's depth also take keys for hashes. Both are capped, and a wrong guess only changes a cost. The fetch's progress is off while it takes those entries.

**Test.** `the_extra_entries_of_an_import_do_not_tell_the_size_of_the_zone`.
