# Bug 609: a `move` with an escaped capital spoilt the counts

**Found by** a model that read the code and then tried its leads on the real programs.

**How it showed.** A held name's glue was served after its last user had gone.

**Cause.** The name was not folded, so its delegation was counted twice.

**Fix.** `check_form` refuses it. Counts that are spoilt already are not repaired.

**Test.** `a_move_with_an_escaped_capital_is_refused`.

`known_bug_609_it_spoils_no_count_at_level_7` shows what remains below level 8.
