# Bug H4: held glue evaded the quota, and a full zone took no deletions

**Found by** a model that wrote none of the code.

**How it showed.** A registrar held its own names, whose hosts had 121 labels, and used those hosts for other delegations. With 1.5 MiB of its quota it added 89 MiB, and filled `memory_mb`. Nobody's update was saved then, not even a deletion.

**Cause.** The quota counted the leaves above a cut, and not those that its glue needs while it is held. A full site refused every update without looking at it.

**Fix.** From level 10 a delegation counts each name between its cut and its hosts, whether or not it is held. Counting only the leaves that exist would let one registrar's use of a host fill another's quota, and would refuse holds.

A full site admits, proposes and votes for updates that consist of deletions. A voter does not execute a block, so it cannot tell whether an update that also adds records shrinks the zone.

The rerun then showed that the registrar could not delete a delegation with four such servers, since their glue exceeded one update's allowance. That was also the rest of [bug 610](bug-610-large-names-cannot-shrink.md).
An update may now overdraw its allowance by 16,384 labels, for the glue of providers and for glue that goes with deletions. Its registrar then waits until the rate has covered it.

**Cost.** Each host inside a delegation takes about 220 bytes more of the quota. One update can cost about a second of signing, once in eight seconds for each registrar.

**Old glue.** Usage is a running sum, and the raise does not count the zone again. So glue from an import or from before level 10 is free, and at first deleting it gave back the new amount.
Each registrar now has a second sum, for the leaves of its glue, which never falls below zero. `deleting_glue_from_before_level_10_gives_back_what_it_took` was the expected failure. Counting the zone at the raise would have stopped a large cluster for minutes.
It costs 8 to 40 bytes for each registrar. One that deletes imported glue and adds it again now pays for its hosts' names. One that has both kinds gets the new glue's bytes back when it deletes the old, and not again.

**Test.** `work::a_quota_counts_what_the_state_gains_and_gives_it_back`, `a_delegation_can_be_deleted_however_much_held_glue_goes_with_it` and `an_update_can_hold_release_and_delete_a_provider_whose_hosts_are_all_in_use`, which all show level 9 failing,
and `sites_whose_zone_has_reached_their_memory_take_deletions_that_add_nothing`.
