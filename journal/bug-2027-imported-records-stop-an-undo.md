# Bug 2027: imported records stopped an `undo`

**Found by** a model that wrote none of the code.

**How it showed.** The import takes a TTL of 14 days, 14 name servers, an underscore or an unknown digest type. After a theft, `undo` and `sync` were refused for such names, which kept the thief's servers. The dry run had ended with 0.

**Cause.** An update may keep such records and cannot add them, and it is all or nothing.

**Fix.** Both commands cut the earlier records down to what the sites' own check allows, and list the name, in a dry run too. Of too much glue they keep that of the name's own servers first. If no name server is left, they put the name on hold.

**Not chosen.** Letting a back end add any record. In most registries every update comes from a back end, so the rules would bind nobody.

**Cost.** Such a name does not come back whole. **Open:** one with no valid name server stays out of the DNS. Only a new right would cure that: to add records that the history proves the name to have had.

**Test.** `more_glue_than_a_key_may_add_keeps_no_thiefs_server_in_the_dns`. lab: `undo_and_sync_restore_what_the_rules_allow_of_imported_records` and `known_bug_2027_a_deleted_name_whose_only_server_is_no_host_name_stays_deleted`.
