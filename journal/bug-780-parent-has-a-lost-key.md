# Bug 780: the parent can be left with the DS of a key that is gone

This bug is open. Bug 891 is its third case.

**Who found it.** A model that read the runbooks for unlisted faults, and one that tested a rollback.

**How it shows.** The whole zone is bogus after `retire-key` while the parent has only that key's DS, after a second founding that finds nothing of a first one that rolled its key,
and after a rollback to before a rollover.

**Cause.** The cluster cannot see the parent. In the last two cases it has also lost every trace of the key, so nothing but a change at the parent can help.

**Fixes.** The runbook for a rollback lacked that step, and now has it. `retire-key` could demand the parent's DS records, but that would still be the operators' word for all its servers. It was not built.

**Tests.** `known_bug_780_a_key_is_retired_while_the_parent_has_only_its_ds` and `known_bug_780_a_second_founding_finds_nothing_of_a_first_that_has_rolled_its_key`.
