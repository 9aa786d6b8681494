# Bug 1122: a forked site served the lost history once it had withdrawn

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** After an accepted rollback, one of the survivors was still forked. Between its withdrawal and the settling it denied a saved name.

**Cause.** The other survivors' serials were lower, so they seemed to hold nothing that it lacked. Serials were compared across histories.

**Fix.** Until it has settled an estate, a withdrawn site counts only backers whose last seal was of its own history.

**Test.** `a_rescue_never_takes_a_lost_history_for_being_higher`.

**Cost.** Three survivors with two histories refuse until they have settled.
