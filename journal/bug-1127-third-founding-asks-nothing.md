# Bug 1127: a third founding asked nothing about the second

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** Nothing of the second cluster was found, and the third began with the first one's data, without `--above-serial` or `--never-served`.

**Cause.** What the survivor had kept of the first cluster counted as a find.

**Fix.** Only data whose serial leads the last estate that was dealt, by a founding's leap, counts as that cluster's.

**Test.** `a_later_founding_waits_out_the_lost_one_and_takes_no_earlier_remains_for_its`.
