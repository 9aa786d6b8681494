# Bug 800: a block whose execution panicked ended every replica

**Found by** a model that read the causes of bugs 600 and 601.

**How it showed.** Both of those aborted all seven sites, at every start.

**Cause.** Any panic ends the process, and all sites execute the same blocks.

**Fix.** Execution and both kinds of rehearsal run under `attempt`, which catches the panic. A failed rehearsal is dropped. After a failed final block the stages end as on a failing disk: the replica reports that, serves transfers, and restarts once peers have handed it a later version.

At first such a site gave no pledge, so the zone was dark if all sites failed. Leaving the block out of a pledge was rejected: an earlier run or another site may have executed and released it.
The site now doubts a superset of what all its blocks above the seal can change, read from their names and the sealed state (`ledger/src/reach.rs`). That covers ancestors, NSEC3 neighbours, glue, the servers in held names, and in a rollover the apex.
The superset goes out as one ordinary version with another serial, so sites of 0.1.0 count the pledge. A handover in those blocks needs no bound, since a site notes a lineup on disk before it releases it.

A panic while the signatures are put into the trie is contained in the same way, also on the threads of that pool (`sites_that_cannot_put_the_signatures_into_a_version_go_on_serving`).

**Cost** (B16). Refused and forged updates put their names in doubt too. In a rollover, the apex and so nearly all denials are in doubt.

**Open.** Nothing bounds an approved order that raises the level, replaces a site, or changes an operator or administrator, nor a notice while a site moves. Beside those the site gives no pledge.

**Test.** `a_block_that_cannot_be_executed_ends_no_process_and_breaks_no_promise` plants a panic at one, three and seven sites. `names_that_the_failed_block_cannot_change_are_served` expected its failure before.
`no_blocks_change_more_than_is_found_without_executing_them` holds the bound against random updates and orders at levels 7 and 8. `known_bug_800_it_pledges_beside_a_raise_of_the_level` shows the rest.

**A race in the scene.** The scene first planted the panic at one moment, although sites reach a block at different moments. Two tests failed when level 9 shifted the timing, and the replicas were not at fault.
With three sites struck, they had begun the heights 15, 16 and 15. So site 2 passed block 16, which made five with the four sound sites. With seven struck, all but site 7 had put the signatures into version 18.
Both versions were sealed, and the sites that had failed took them and restarted, as they should. The tests expected them to stay.
The panic now strikes only above the highest block that any struck site has begun. Seeds, waits and assertions are unchanged. The scene no longer has sites that fail at different blocks, as it had by chance. Which change shifted the timing was not traced.
