# Bug 2023: a second restore let a revoked key back in

**Found by** a model that wrote none of the code.

**How it showed.** A cluster was founded on a backup, and another on a backup of that one. The second `genesis` took the file of a stolen key that had been replaced before the first.

**Cause.** The list of revoked keys got no further than the `genesis` command.

**Fix.** The genesis has the list, and the first accounts take it as their earlier keys. A key that `--registrars` replaces joins it, and the command names its registrar.

**Cost.** A further field in the rights of a genesis of format 10.

**Test.** septet: `a_cluster_that_is_founded_on_a_backup_has_its_registrars_with_their_roles_and_limits`.
