# Bug 2011: `follow` undid other keys' updates in a cluster that was founded on a backup

**Found by** a model that wrote none of the code.

**How it showed.** A registrar repaired one name, deleted one and created one, and `follow` skipped all three. After a new cluster was founded on a backup, `follow` undid them within a second, with its old folder or an empty one.

**Cause.** `find_authors` took a name that the history lacks for one that nobody had changed. `sync` knows that the history of such a cluster proves no such thing, by `has_earlier_life`, and `follow` never asked.

**Fix.** With an earlier life, a differing name has an unknown author unless the history has a change of its records. Glue has no entries of its own, so it takes what was found for its delegation.
Before, differing glue had an unknown author whenever a part of the history was unread, even if `follow` had itself changed that delegation last.

**What was not chosen.** Keeping the old folder's authors. The backup may be older or newer than the folder, so they hold only for names that are equal in both, and that would be a second rule.

**Cost.** After such a founding, all that the primary has changed since the backup is skipped, until the operator has read the list and run once with `--primary-wins`. A cluster that was raised from below level 8 has the same flag.

**Test.** `follow::a_cluster_that_was_founded_on_a_backup_keeps_what_other_keys_had_changed` in the lab.
