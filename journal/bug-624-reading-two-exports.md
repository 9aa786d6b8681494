# Bug 624: the files of two exports were read as one backup

**Found** by a model that tested the operator's daily tools.

**How it showed.** An undo deleted a held name and gave names to wrong owners. The import lost a hold.

**Cause.** `sync` never compared the files, and the import only counted names.

**Fix.** Both refuse a pair whose version lines differ. Exports of release 0.1.0 have none, so there each name must be delegated in the zone file just if its owners line says so. The glue that is served for a held name is in both files, and must be the same too.
That is all that the two files have in common.

**Why no more can be done.**

- The zone file has no owners, locks, reservations or held records, and the owners file has no serial, time or root. Its checksum covers only its own lines.
- The seal's root covers the owners, but is a hash over the root of the books too. Neither file has that, and it depends on keys, outcomes and the history.
- So take a pair whose names agree. Had the transfers and orders between the two exports been made at another time, the cluster would have written just these files, but for the seal and signatures. Any test that refuses the one refuses the other.
- A required option by which the operator states that they are a pair would refuse every unchanged backup of 0.1.0, and say no more than naming both files does. Times of modification do not survive a copy.

If only served records differ, the two owners files are the same, and the pair is a true backup. The rest is in [the limits](../docs/limits.md#scope).

**A wrong guess.** The check of the glue first also refused a zone file that lacked it. Among 700 random histories at level 7, 23 true exports did, through bug 607.

**Tests.** `the_files_of_two_exports_are_refused`, `so_are_two_of_release_0_1_0_that_differ_in_the_served_glue_of_a_held_name`, and `known_bug_624_so_are_two_of_release_0_1_0_that_differ_in_an_owner`. One reproducer killed an export at a file that it no longer opens, and was rerun with the old owners file copied back.
