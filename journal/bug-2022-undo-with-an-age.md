# Bug 2022: the same `undo`, run again, reinstated the mistake

**Found by** a model that wrote none of the code.

**How it showed.** `undo --by epp --since 30s` with epp's own key repaired 20 names. The same line 14 s later spoiled them again, with status 0.

**Cause.** The age had moved past the mistake, and still covered the repairs. It also moved between a dry run and the real one.

**Fix.** `undo` takes only a date. For an age it prints the date to use, and sends nothing.

**Not chosen.** Refusing an age only for the registrar's own key: with any key, a window that begins between two of a thief's changes restores the first. Marking repairs in the chain has the same gap.

**Cost.** One more step for whoever types an age. A second run with a later date still takes back the first one's repairs, if the registrar's own key has sent them.

**Test.** lab: `undo_minds_just_what_others_have_asked_for`.
