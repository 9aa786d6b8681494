# Bug 1250: `sync` exited with 0 although the apex differed

**Found by** a model that compared `sync` with what its status promises.

**How it showed.** A zone file with other name servers at the apex gave a warning, and status 0. So did a back end's file that lacked records of the registry's, and a registrar's with another lock.

**Cause.** The status counted only what the key could change.

**Fix.** Whatever the files state and the cluster lacks is a skipped name, and for a back end also whatever they leave out. The other updates are sent as before.
A registrar's file may still leave out what is not its own. A `ds-only` key is judged by DS records alone, since a scanner's file needs NS records and an apex only to be a zone file.

**Test.** `the_status_is_not_0_while_something_differs_that_no_update_can_change` failed without the fix.
`an_undo_that_reports_nothing_has_brought_the_export_back` then found one more case, in 4 of 500 seeds: a name of the registry's in the owners file that an order had freed. The opposite happened too: a cluster's own export got status 1 for a name of the registry's with other records than addresses. `flaws_of_backup` now looks for that.

**Cost.** A script whose file has a placeholder for the apex now gets status 1 (D93). The promise check's own had one.
