# Bug 621: `sync` deleted what a cut file lacked

**Found** by a model that tested real inputs.

**How it showed.** Unsorted files, glue sorted by host, opt-out chains and stripped exports lost their ends, and `sync` deleted those names with status 0.

**Cause.** It guessed from five orders of lines whether the end was missing, and took a closing line for the end wherever it stood.

**Fix.** The guess is deleted. Only a count or a checksum proves a file whole, and without such proof nothing is removed unless `--removals` gives the exact number. A closing line without a count would not do: `sort` moves it to the middle, and a cut just after it would pass.

It costs a line in each nightly script (N40). An export that is both sorted and stripped of its RRSIGs can no longer be told from a cut one, and needs `; septet: edited` (D64).
The import still takes a file that proves nothing, since people write those by hand, and says so. That is what is left of bug 374.

**Tests.** `no_cut_of_any_form_of_file_in_any_order_changes_anything` cuts 16 forms of file in six orders. `a_closing_line_that_sorting_has_moved_closes_nothing` is for the import. Two reproducers began by syncing a whole export that was sorted and stripped. One was rerun without that step, and one with the file marked as edited in it.
