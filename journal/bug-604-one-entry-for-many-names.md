# Bug 604: one entry listed every name below `co`

**Found by** a model that tested the operators' tools.

**How it showed.** After a restore with the line `co @`, updates took 15 s, and a site with an empty disk never returned.

**Cause.** The entry listed all delegations below it as hosts. Each update decoded it, and beyond 16 MiB it fitted no reply.

**Fix.** From level 8 a list has no delegations and no hosts of lower names with an owner, and one of the registry's has at most 8,192. The raise trims old lists. A cluster at level 7 keeps its entry until then.

Only an import could give a registrar's name more hosts than that, and it now refuses to. A list that 0.1.0 has let in is not cut, since its owner could no longer name each host, and its unchanged export imports.

**Test.** `a_name_of_the_registrys_lists_none_of_the_registered_names_below_it`, `the_list_of_a_names_orphan_hosts_is_bounded`.
