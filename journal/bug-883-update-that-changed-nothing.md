# Bug 883: `sync` undid a later update that had changed nothing

**Found by** a model that tested the backups and `sync`.

**How it showed.** The cluster lacked a name. After the dump the back end deleted it, which was saved. `sync` then created it.

**Cause.** The history noted only edits that made a difference.

**Fix.** Level 8 notes such an update as `confirmed`. Repeated ones take one entry. The cost is one write to the history for each.

**Test.** `a_later_update_stays_even_if_it_found_nothing_to_change`.
