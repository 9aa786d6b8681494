# Bug 2012: `follow` deleted a name within 5 s of its release

**Found by** a model that wrote none of the code.

**How it showed.** A primary lacks held names. One was released in the cluster before the primary had it again. `follow` deleted it, and its registrar lost it.

**Cause.** Only a change of records gave a name an author, and a release changes none.

**Fix.** A release is noted in a table of its own, and stands against any change that leaves the name without NS records. It is forgotten when other authors are.
The primary's other changes still pass, so a name that it changed during the hold is not stuck. A release by `follow`'s own registrar counts too, since `follow` never sends one.

**Cost.** A name that is released in order to be deleted must be deleted in the cluster.

**Test.** `follow::a_released_name_stays_until_the_primary_has_had_it_again` in the lab, with a release before the first start and one after it.
