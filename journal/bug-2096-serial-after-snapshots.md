# Bug 2096: the serial could fall after going back to snapshots

**Found by** a model that wrote none of the code, by reading. It was not shown on real sites, since it takes 17 million serials.

**How it would show.** A founding leaps by 2^24 from the snapshot's serial. Without a serial period, a busy cluster can pass that in 31 hours, and secondaries would then ignore the new cluster.

**Cause.** The runbook led to `--first`, which names no serial. The snapshots cannot know how far the lost history has come, so the operators must say.

**Fix.** The runbook founds with `--above-serial` and `--nothing-left`, as after a lost founding. The options' help and the refusal name that use.

**Cost.** The dealers need `--abandon`, and wait until the proposal is a minute old. `--first` is still accepted after a snapshot.

**Test.** lab: `a_cluster_is_founded_from_three_snapshots_with_the_same_key_and_a_later_serial` runs the runbook's commands with a serial that is 100 million ahead.
