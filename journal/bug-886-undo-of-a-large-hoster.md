# Bug 886: `sync` could not renumber a large hoster

**Found by** a model that tested the backups and `sync`.

**How it showed.** A thief changed all 400 addresses of an imported name, which level 8 allows. The undo was refused as too large, and the thief's glue stayed.

**Cause.** `sync` split a change by level 7's rule, under which such a name takes no new address.

**Fix.** It splits where neither half adds to the count. At level 7 the sites refuse the first part that has a new address.

**Test.** `all_hosts_of_a_large_hoster_can_get_other_addresses_or_names`.
