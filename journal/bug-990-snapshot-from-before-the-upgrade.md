# Bug 990: a snapshot from before the upgrade ignores its witness

**Found by** a model that tested the fixes of the witness.

**How it showed.** Of four sites of 0.1.0 with witnesses, one was stopped. The others were copied and upgraded, saved a name, and were killed. Two of the copies then ran under 0.1.0, beside the stopped site. They denied the name, and gave it to another registrar. That did not happen without the upgrade, or if the copies ran the new program. Each case ran once.

**Cause.** The fix of 402 gave the witness's file a new format. Release 0.1.0 takes it as damaged, and writes it anew.

**Fix.** No one file can suit both releases, since 0.1.0 wants a checksum at the very end and no padding. So the main file has the format of 0.1.0 again, and the slots have moved to a second one. A vote waits for both.

The main file is written first. A crash between the two writes then looks like a run of 0.1.0, and one rule covers both: the main file is the record, and the slots add the place of the last vote if they name the same view.
Slots that are ahead count too, but confirm no disk. A restored kernel may find that, since the main file is replaced when its length changes. Without the main file the slots are ignored, so the runbook of 0.1.0 still works.

Flushing both at once was rejected: a power cut could tear both, or leave the slots ahead.

**Cost.** Most votes wait for a second flush of the witness's volume, which adds [about 4 ms](cost-of-level-8.md) to an update. The second file caused [bug 1162](bug-1162-left-over-slots.md).

**Tests.** `a_machine_that_is_restored_with_release_0_1_0_can_read_its_witness` was the expected failure. `what_release_0_1_0_has_written_since_counts_after_the_next_upgrade` and `a_witness_whose_main_file_is_deleted_knows_nothing` are new.
