# Bug 635: one line stopped the whole `sync`

**Found** by a model that tested real inputs.

**How it showed.** Nothing was sent for the output of `dig -k`, nor for a file with one name of 32 letters.

**Cause.** The reader stops at the first record that no zone may have.

**Fix.** It passes over TSIG lines. A name with a record that no zone may have is reported with its line and left as it is, and the others go on.

**Tests.** `a_name_is_deleted_by_a_file_that_is_counted_or_by_the_exact_number_of_removals` has TSIG lines. `a_name_that_no_zone_may_have_is_left_as_it_is_and_the_others_go_on` has the rest.

One lying site could also stop a run, by leaving out an account. [Bug 630](bug-630-backup-without-holds.md) has that fix.
