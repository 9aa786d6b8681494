# Bug H26: `log` lists served records as deleted

**Open.** A model that wrote none of the code found it on real processes. The entry for `move co --to-nobody` removed the registry's address at `www.co`, which was still served. A replay of the log thus differed from the export.

**Cause.** `operators/notes.rs` gives a name without an owner no records, although the order changes none.

**Fix to try.** Note no records for an order that changes only owners or marks. That changes the chain, so it needs a new level.

The same report's `log` of a bare label [is fixed](bug-h48-ordinary-arguments.md).

**Test.** `known_bug_h26_an_order_that_frees_a_name_lists_no_record_below_it_as_deleted`.
