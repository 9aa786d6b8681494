# Bug 885: a cluster did not match its own export

**Found by** a model that tested the backups and `sync`.

**How it showed.** `sync` with a fresh export exited with 1 if one name of the registry's lay above another that had addresses.

**Cause.** At level 8 a name does not list the hosts of lower names. `sync` left those out only for delegations.

**Fix.** It leaves them out for all names, unless the cluster lists them.

**Test.** `a_cluster_matches_its_export_if_one_name_of_the_registrys_lies_above_another`.
