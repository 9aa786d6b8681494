# Bug 990: a snapshot from before the upgrade ignores its witness (open)

**Found by** a model that tested the fixes of the witness.

**How it showed.** Of four sites of 0.1.0 with witnesses, one was stopped. The others were copied and upgraded, saved a name, and were killed. Two of the copies then ran under 0.1.0, beside the stopped site. They denied the name, and gave it to another registrar. That did not happen without the upgrade, or if the copies ran the new program. Each case ran once.

**Cause.** The fix of 402 gave the witness's file a new format. Release 0.1.0 takes it as damaged, and writes it anew.

**Fix.** None yet. No one file can suit both releases, since 0.1.0 wants a checksum at the very end and no padding. The slots could move to a second file, with the first kept up to date in the old format. The two must then be merged after 0.1.0 has run. The fix of 402 stays, since that bug needed no older program.

**Test.** `known_bug_990_a_machine_that_is_restored_with_release_0_1_0_can_read_its_witness` shows the format, and not the loss.
