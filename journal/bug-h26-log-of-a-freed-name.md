# Bug H26: `log` lists served records as deleted

**Fixed.** A model that wrote none of the code found it on real processes. The entry for `move co --to-nobody` removed the registry's address at `www.co`, which was still served. A replay of the log thus differed from the export.

**Cause.** `operators/notes.rs` compared the name's registration before and after the order. A name without an owner has none, so all records below it seemed to go.

**Fix.** From level 10 an order that changes only owners or marks notes no record. That alone would have left the false entries of level 9 in every archive, where `undo` and `follow` read them too.
So the reader drops the records of such an entry. It is the only one in which an order takes an owner away and lists no record of the name itself. There is no cost.

The same report's `log` of a bare label [is fixed](bug-h48-ordinary-arguments.md).

**Test.** `an_order_that_frees_a_name_lists_no_record_below_it_as_deleted`, at both levels.
