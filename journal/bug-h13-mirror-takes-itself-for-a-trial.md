# Bug H13: a mirror beside its site took itself for a trial

**Found by** a model that wrote none of the code.

**How it showed.** A mirror of a real cluster called its replica at `127.0.0.1`. After 35 of 40 pauses of the machine it denied a saved name, unmarked.

**Cause.** There were two tests for a trial. A site asked whether all sites are on loopback, and a mirror only whether its replica is. In a trial nothing reads an outside clock.

**Fix.** Both use `clock::is_trial`, which goes by the genesis file.
The first idea was to use that test alone. But a mirror on another machine can call a trial's replica at a real address, and would then have lost its protection. So a mirror must also call on loopback.

**Cost.** Such a mirror on a virtual machine needs a timekeeper, or asks its replica about each batch, over loopback. A timekeeper on its own machine is now refused, as at its site.

**Test.** warden: `a_mirror_beside_its_replica_is_in_a_trial_only_if_all_sites_are_on_loopback`.
