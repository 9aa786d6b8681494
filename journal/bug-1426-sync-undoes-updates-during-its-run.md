# Bug 1426: `sync` undid updates that were saved during its run

A model that tested the backups found it, unforced in 4 of 42 nightly runs beside heavy drift.

**How it showed.** The files lacked a name that the cluster had. After `sync` had read the zone and the history, the back end deleted that name, and registered it anew with the same servers. `sync` deleted the new registration, and exited with 0.
It likewise created a name whose deletion had found nothing to delete.

**Cause.** The history covered the time from the stamp until it was read. From then on only the prerequisites protected a name, and they compare its contents.

**Fix.** At level 8 the prerequisite `untouched-since` has the sites look at the history as they execute the update. It fails if the history has forgotten too much to tell.

**Cost.** One run changes about 250,000 names at most, since its own changes then push the history's pages out. It lists the rest, and exits with 3. `--undo-later-changes` has no such limit.

**What remained.** Only the contents were compared between the parts of a large change, and for an order that names a host. [Going by counts](sync-by-counts.md) ended both.

**Tests.** `an_update_during_the_run_stays_even_if_it_leaves_the_name_as_it_was` fails without the prerequisite. `the_updates_of_one_run_do_not_count_as_later_changes` guards against false refusals.
