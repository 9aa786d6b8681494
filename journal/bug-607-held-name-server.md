# Bug 607: the import held the name of the zone's own server

**Found by** a model that read the code and then tried its leads on the real programs.

**How it showed.** Any registrar deleted that server's address, by using it and dropping it.

**Cause.** Updates and orders each had the rule, and the import did not. The apex did not count as a user of glue.

**Fix.** All three ask `rules::covers_name_server`. An unchanged export still imports. From level 8 the apex counts as a user, and the raise restores a lost address.

**Test.** `the_name_of_the_zones_own_server_cannot_be_held`.
The property test `no_imports_updates_and_orders_set_the_zone_the_books_and_the_backup_apart` fails at seed 248 without the whole fix. Its last 20 seeds begin with what level 7 has imported, so it also fails if only the apex does not count as a user.

`known_bug_607_it_does_so_before_the_raise_too` shows what remains below level 8.
