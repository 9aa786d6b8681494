# Bug 625: a registrar's `sync` deleted all its names

**Found** by a model that tested the operator's daily tools.

**How it showed.** The wrong file deleted 200 of 200 names, since it also created 150.

**Cause.** The rule of one half counted deletions less creations.

**Fix.** It counts each name that is deleted or leaves the DNS.

**Tests.** `new_names_do_not_make_up_for_the_loss_of_half_a_registrars_own`. The reproducer was rerun with a closing line.
