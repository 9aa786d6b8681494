# Bug 2102: `history` listed orders about a name above that is no delegation

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** `history a.co` told that `co` was deleted, reserved and unreserved. Sixteen such orders pushed the name's only real change out.

**Cause.** Since `history` reads the proven chain, it no longer knows what the names above are now. It counted each of their entries that has no records, in case that was the hold or the move of a delegation.

**Fix.** Such an entry counts only if one of its sides has a registrar as its owner, a hold or a lock.

**What remains.** An order that changed nothing has empty sides, so it now shows only in the history of its own name, and not in that of its glue. The same goes for reserving a delegation of the registry's.
The pages from before level 9 have neither records nor owners, so all their changes of a name above still show, with that name. Leaving out the operators' would hide their changes of glue.

**Tests.** `orders_about_a_name_above_count_only_if_it_can_have_glue`, and `known_bug_2102_below_level_9_a_name_has_the_changes_of_all_names_above`.
