# Bug 2013: `follow` neither made nor listed delegations below a held or empty name

**Found by** a model that wrote none of the code.

**How it showed.** `gov` was registered without records, or held, and the primary delegated `tax.gov`. The cluster denied that name, and `skipped` was empty.

**Cause.** The planner dropped the primary's records that `gov` could not hold, and then compared what was left with the cluster's. Both were empty.

**Fix.** Wherever no change is due, any record of the primary's that the cluster lacks has the name listed. Such a name does not count as agreeing, so the authors below it are kept.
`follow` does not delete the name to make room, since it never touches a hold, and someone has registered the empty name on purpose.

A name without NS records but with glue was deleted to make room, even if the primary still had that glue and another delegation used it. It is now listed in the same way, unless the new delegations take all that glue with them.

**Cost.** Such a new delegation waits for the operator.

**Test.** `follow::a_held_or_empty_name_is_listed_while_the_primary_has_delegations_below_it` and `follow::glue_that_the_primary_still_has_is_not_deleted_to_make_room_for_a_delegation` in the lab.
