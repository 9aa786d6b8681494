# Bug 1218: a new machine that had its share could not take part in a rescue

**Found by** a model that tested the fixes of the rescue.

**How it showed.** A dead machine was replaced, and all but three sites were lost when the handover was final and not yet sealed. `rescue withdraw` refused the new machine, so the key was lost. Release 0.1.0 took it.

**Cause.** The fix of [1171](bug-1171-pending-machine-withdraws.md) went by the machine's sealed roster.

**Fix.** Only the estate can tell whether the handover happened, so `rescue settle` decides. The machine's own blocks would not do, since the others can complete a handover while it is down.
Such a machine withdraws with a warning. Until it has settled it answers nothing and backs nobody, which keeps 1171 fixed.

**Tests.** `a_new_machine_takes_part_in_a_rescue_before_it_has_a_seal_of_its_handover`. `a_machine_that_has_not_taken_over_is_no_survivor` now expects the refusal from `rescue settle`.

**Cost.** If it is one of three survivors, all refuse queries between steps 1 and 2 (D62). Step 2 asks for `--not-restored`, since the witness has nothing of the sealed roster's incarnation.
