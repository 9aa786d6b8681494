# Bug 1040: `sync` deleted a name that got a second hold during the run

**Found by** a model that read the code of `sync`.

**How it showed.** A name was on its registrar's hold, and `--delete-held` was to free it. The back end added its own hold after the zone was fetched. The name was deleted all the same.

**Cause.** The update required only that the name had some hold.

**Fix.** It requires each hold that the name had. From level 8 it also requires the absence of each other one, with the new prerequisite `no-hold=HOLDER`. Level 7 has no way to say that, so there the bug is **open**.

**Tests.** `a_held_name_that_gets_a_further_hold_during_the_run_stays`, `known_bug_1040_it_does_at_level_7_too`.
