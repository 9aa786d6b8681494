# Bug H2: one update that put look-alikes on hold aborted every replica

**Found by** a model that wrote none of the code.

**How it showed.** 200 look-alikes each had 52 hosts of 106 labels, which other delegations used. One ordinary update created the names whose hashes they had taken. That version had 1.1 million leaves, and no replica lived to store it.

**Cause.** A hold turns used glue into signed leaves, and takes out the held glue that only it used. Updates and orders pay for that, but [the hold of a look-alike](look-alikes.md) had no bound, and one could set off the next.
The release also began a thread for each batch of signatures. With a fixed crew of eight the replicas still aborted, when they encoded the version's 310 MB.

**Fix.** From level 10 the hold takes only the delegation's own leaf out of the zone. The hosts whose glue must change go into a queue in the books, `ledger/src/glue_queue.rs`.
The hold's block serves as many as one registrar's allowance covers, 512 labels, and [batches](bug-glue-queue-passes-the-memory-limit.md) serve the rest at 2,000 a second. So an ordinary hold still has its glue in the same version. A site in an outage doubts all queued hosts.

| Option | Why not |
|---|---|
| Charge the hold to the update that causes it | Whoever takes a hash could have an ordinary name refused |
| Limit the depth of hosts | It breaks zones that exist, and a chain of shallow holds has no bound either |
| Serve no glue of a held look-alike | Ordinary names lose their servers, and the glue that leaves the zone is as much work |

Moving a held name also cleared all its glue and wrote it again, with every name above each host. It now leaves those in place, which changes no result.

**Cost.** Beyond the allowance, glue comes or goes late: ten minutes for the million leaves above. A backup that is taken meanwhile has the glue as the zone then has it.

**What remains.** A stored block of level 9 keeps its result, so it still makes its whole version at once.
A cluster that commit 82180db4 had left dark came back in 50 s with `memory_mb = 10000`, and had all 200 names. With the 4000 that it had stopped at, it went on aborting. Encoding the step into a buffer of the exact size did not change that, and was left out.

**Test.** `work::names_whose_look_alikes_have_deep_hosts_that_others_use`, `work::names_whose_look_alikes_are_the_last_users_of_deep_held_glue`, `work::moving_a_held_name_reads_its_hosts_and_not_the_names_above_them`,
and `the_glue_of_a_costly_hold_follows_within_seconds_and_an_outage_doubts_it`, which also runs level 9.
