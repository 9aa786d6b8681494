# Bug 178: a survivor went on answering beside the cluster that had replaced it

**How it showed.** In the test of [the runbook](../docs/runbooks/refound.md), which never ended the survivors' servers. After the last step they denied a name that the new cluster had saved, with valid signatures.
A service that was ended, and came back with its machine, would do the same.

**Cause.** One sentence of step 6 was all that ended them, and it came after the registrars had been sent the new cluster's file.

**Fix.** `rescue erase`, which has just seen five new sites serve, leaves the file `rescue/succeeded`. A server that finds it refuses all queries. The runbook now ends the survivors before it tells the registrars.

**The cost.** Resolvers that know only the old addresses get SERVFAIL after `rescue erase`, so the parent's glue must have changed by then.

**Test.** `three_survivors_renew_the_signatures_and_found_the_cluster_again` asks the survivors for that name, one of them after a restart. It was seen to fail without the fix.

**What is left.** A survivor at which neither step is taken: see [bug 127](bug-127-serial-falls-at-a-rescue.md).

**An attempt to break it,** by reading only, found nothing. If the note cannot be written, the command fails, and can be run again.

**Tried against the fix, by running.** A note that cannot be read passed for absent, which is [bug 258](bug-258-error-passes-for-absence.md).
