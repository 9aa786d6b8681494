# Bug 1316: a second founding that found nothing of the first did not say so

**Found by** a model that tested the third fix of [bug 366](bug-366-second-founding.md#the-third-fix).

**How it showed.** The lost cluster's last site ran at a new address, which no survivor knew. By the runbook, the next cluster started from the old estate, and denied ten of ten saved names.

**Cause.** `--above-serial` had also been the statement that nothing is left. That fix made the option compulsory, and so the statement was always made.

**Fix.** The statement has an option of its own, `--nothing-left`.

**Test.** `a_founding_of_which_nothing_is_found_is_given_up_only_on_a_statement`.

**Cost.** That option (D63).
