# Bug 883: `sync` undid a later update that had changed nothing

**Found by** a model that tested the backups and `sync`.

**How it showed.** The cluster lacked a name. After the dump the back end deleted it, which was saved. `sync` then created it.

**Cause.** The history noted only edits that made a difference.

**Fix.** Level 8 notes such an update as `confirmed`. Repeated ones take one entry. The cost is one write to the history for each.

A page for each free name let any key wipe the history ([1003](bug-1003-empty-deletions-wipe-the-history.md)). So each registrar has a list of its own, of its last 64 deletions of free names, and of when the last one dropped off.
If that was after the stamp, `sync` creates none of that registrar's names. Without an owners file, a back end's run then creates none at all. Each such update rewrites up to 1.3 kB.

**Tests.** `a_later_update_stays_even_if_it_found_nothing_to_change`, `a_registrars_later_deletion_of_a_missing_name_stays`.

`known_bug_883_a_later_deletion_of_a_missing_name_stays_at_level_7` shows what remains below level 8.
