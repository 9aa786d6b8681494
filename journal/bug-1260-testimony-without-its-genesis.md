# Bug 1260: a second founding dropped the blocks of a testimony

**Found by** a model that read the salvage for [bug 366](bug-366-second-founding.md).

**How it showed.** By reading. Given only a testimony of the lost cluster with `--from`, the founding took its sealed version, and left out the saved updates in its blocks.

**Cause.** Blocks are executed under their cluster's genesis file, which a testimony lacks. Without one the search went on as if there were no blocks.

**Fix.** The command refuses, and asks for the genesis file.

**Test.** `blocks_that_cannot_be_verified_are_not_dropped_in_silence` fails without the fix.

**Cost.** None beyond that file, which every site of the lost cluster and its operators have.
