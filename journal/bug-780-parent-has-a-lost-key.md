# Bug 780: the parent was left with the DS of a key that is gone

**Who found it.** A model that read the runbooks for unlisted faults.

**How it showed.** The whole zone was bogus after `retire-key` while the parent had only that key's DS.

**Cause.** The cluster cannot see the parent, and the command took a tag on trust. A slip between the two tags was enough.

**Fix.** `operator propose retire-key` needs the replies of the parent's servers, in `--parent-ds`. It compares them with the keys under the cluster's seal, and refuses while one has the key that is to go, or lacks the key that stays.
With `--unchecked` it still makes the first check. An order that only takes a key out of the CDS needs no file.

The command does not ask the parent itself, since an operator's machine may reach only the sites. Execution cannot check either: it would need the parent's keys, and even a signed DS says nothing of the other servers.

**Tests.** `a_rollover_to_algorithm_13_is_secure_at_every_step_and_through_recoveries` was seen to fail without the check. `a_key_is_retired_only_if_every_server_of_the_parent_has_the_other_ds` has the kinds of file.

**Cost.** One more step in the runbook. Scripts must add the option.

## What has no fix

A second founding that finds nothing of a first one cannot know that it rolled its key. That key was drawn at random, and fewer than three of its shares are left, so nothing can sign for the parent's DS.
Only the parent can end that. To refuse the founding would help no validator, and would keep the zone from all other resolvers too.
`known_bug_780_a_second_founding_finds_nothing_of_a_first_that_has_rolled_its_key` shows it. [Bug 891](bug-891-rollback-loses-a-key.md) is the same after a rollback.
