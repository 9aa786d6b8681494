# Bug 1444: a survivor that had missed a rollover gave bogus answers

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** A site was down for a week, in which the zone key was rolled. It withdrew and settled, and then answered with signatures of the retired key.

**Cause.** It refused only the names whose records differed in the estate, and a signature is no such difference.

**Fix.** If the estate, or a version that it has fetched, publishes a key that has not signed its whole zone, every name counts as changed. It still backs the other survivors.

**Test.** ledger: `a_version_is_wholly_outdated_just_if_a_key_is_published_that_has_not_signed_it` compares that with the signatures, for each two versions of a rollover.

**Cost.** Such a survivor refuses until a renewal, also while the old key would still do for most validators. If it is one of only three, so do the guards. It keeps a list of all names in memory.
