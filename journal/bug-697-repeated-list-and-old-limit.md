# Bug 697: a corrected list was refused, and the brake's warning came back

**Found by** a model that tested the operators' tools.

**How it showed.** `move --to-nobody` refused names that were done. A limit that was set back brought back the warning.

**Cause.** A name without an owner was an objection. The last refusal was kept, and compared by its limit.

**Fix.** From level 8 such a name passes, and a change of the limit deletes the refusal.

**Test.** `a_list_that_is_given_to_nobody_may_be_repeated`, `an_old_limit_does_not_bring_back_the_brakes_warning`.

`known_bug_697_it_may_at_level_7_too` shows what remains below level 8.
