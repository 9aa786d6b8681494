# Bug 800: a block whose execution panicked ended every replica

**Found by** a model that read the causes of bugs 600 and 601.

**How it showed.** Both of those aborted all seven sites, at every start.

**Cause.** Any panic ends the process, and all sites execute the same blocks.

**Fix.** Execution and both kinds of rehearsal run under `attempt`, which catches the panic. A failed rehearsal is dropped. After a failed final block the stages end as on a failing disk: the replica reports that, serves transfers, and restarts once peers have handed it a later version. In an outage such a block counts as missing, so the site does not pledge.

**Open.** No bound on the block's changes is worked out, so the zone is dark if all sites fail. Leaving the block out of a pledge was rejected: an earlier run or another site may have executed and released it. A bound from the updates' names would have to cover ancestors, NSEC3 neighbours and the glue of held names. A panic while signatures are put into the trie still ends the process.

**Test.** `a_block_that_cannot_be_executed_ends_no_process_and_breaks_no_promise` plants a panic at one, three and seven sites. `known_bug_800_names_that_the_failed_block_cannot_change_are_served` shows the rest.
