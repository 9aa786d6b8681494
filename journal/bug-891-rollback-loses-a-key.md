# Bug 891: a rollback to before a rollover loses the key (no fix)

**Who found it.** A model that tested a rollback.

**How it shows.** Snapshots from before `roll-key` are restored after the parent has the new DS. The whole zone is bogus.

**Cause.** The restored sites hold no share of the new key, and no trace that it was made.

**Why there is no fix.** Validators accept only that key's signatures, and without three shares nobody can make one.

| Option | Why not |
|---|---|
| Refuse queries | Validators fail all the same, and other resolvers would too. Sites with witnesses do refuse |
| Derive each key from the last, so that a second `roll-key` finds it again | Whoever has stolen an old key would have all later ones, and a rollover would be pointless |
| Keep the old DS at the parent for ever | The same |

So the parent must publish the old DS again. The runbook lacked that step, and now has it.

**Test.** `known_bug_891_a_rollback_loses_the_key_whose_ds_the_parent_has`.
