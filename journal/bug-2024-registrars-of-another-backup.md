# Bug 2024: a restore took the `registrars` of another backup

**Found by** a model that wrote none of the code.

**How it showed.** `genesis` took today's zone and owners with yesterday's `registrars`. A key that had been suspended in between saved updates.

**Cause.** That file named only the zone.

**Fix.** It names the export's version. `genesis` and `up` compare that with the versions in the other two files.

**Cost.** An older zone with newer registrars is refused too.

**Test.** septet: `a_cluster_that_is_founded_on_a_backup_has_its_registrars_with_their_roles_and_limits`.
