# Bugs 378, 382 and 389: what the import took in silence, or refused without need

**Fixed.**

**378.** The import dropped another signer's keys without a word, and took an apex NS with no address, an empty owners file, and orphan glue.
It had no way to say anything but an error. It now returns notes, which [the manual](../docs/import.md#what-the-import-drops-or-changes) lists, and refuses the lame NS and the empty file.

Orphan glue is stored as before. A new kind of leaf would have changed the digest of zones that a genesis already names, and would not have helped clusters that exist.
For the same reason `site join` only warns of the new refusals: the genesis may be an earlier release's, and its digest already rules out any other zone.

**382.** A DS record could not name its algorithm. Mnemonics are now replaced by numbers before `domain` reads the fields.
Execution must read orders as it always has, so it still refuses them. `propose` writes numbers into the order.

**389.** The table of delays was split at commas by hand. The `csv` crate now reads it with the separator that gives the widest heading.
`9,5` is read as a decimal number, and `1,200` is refused as ambiguous.

**Tests.** `an_import_says_all_that_it_drops_or_changes`, `what_bind_refuses_is_refused_with_its_line`,
`people_may_write_mnemonics_and_execution_reads_as_it_always_has`, `a_table_may_be_saved_by_any_spreadsheet`.

**Cost.** The notes take three more passes over the leaves, on all cores. [Bug 374](bug-374-cut-files.md) has the times.

## Attempts to break the fix

They were made by someone who did not write it.

- **378.** Orphan glue at a name itself still blocked that name. [Bug 376](bug-376-names-without-records.md) has that and two other shapes.
- **382.** Mnemonics for the algorithm and the digest worked in a zone file and in an order.
- **389.** UTF-16 with tabs, a byte order mark, Windows-1252, carriage returns alone, a blank first line and no last newline were read.
  **Quotes after a comma and a space were refused, and the message blamed the order of the rows.** Single quotes and Excel's first line `sep=;` were refused too. All three are now read.
