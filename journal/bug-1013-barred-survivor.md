# Bug 1013: a survivor whose replica was kept down darkens an outage

**Found by** a model that tested the fixes of the warden.

**How it showed.** A warden kept its replica down, since the disk was too small for a recovery. Over a minute later four sites crashed, and the other three refused all queries until `site confirm-disk`.

**Cause.** The fixes of 41 and 647 meet. A replica judges its site's absence by its own file (`process/presence.rs`), which stands still while it is kept down.

**Fix.** The warden tells each new process when its scout last saw a quorum of other sites seal. Like a lease, that shows that the cluster had no successor then. It covers every reason for which a recovery keeps a replica down.
That the warden has been awake would not do, since a founding goes ahead if the replica is silent.

**Test.** lab: `a_replica_that_was_kept_down_while_the_log_moved_counts_in_an_outage`.
