# Bug 635: one line stopped the whole `sync`

**Found** by a model that tested real inputs.

**How it showed.** Nothing was sent for the output of `dig -k`, nor for a file with one name of 32 letters.

**Cause.** The reader stops at the first record that no zone may have.

**Fix.** It passes over TSIG lines. **Open:** a name that no zone may have still stops the run, with an error that names its line.

**Tests.** `a_name_is_deleted_by_a_file_that_is_counted_or_by_the_exact_number_of_removals` has TSIG lines. `known_bug_635_one_name_of_32_letters_stops_the_run` shows the rest.
