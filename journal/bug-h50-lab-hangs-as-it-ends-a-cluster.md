# Bug H50: the lab hung as it ended a cluster

**Found by** a model that wrote none of the code.

**How it showed.** `septet-lab bench` with 3,000 registrars and a limit of 20,000 open files hung in two runs of four, in `Up::drop`.

**Cause.** The registrars' sockets had taken every descriptor. `Process::family` took each failed read of `/proc` for a process that had ended, so it found nobody to kill.
The lab then waited without a limit for the thread that read the output of `up`. `outside::Daemon` had the same two mistakes.

**Fix.** Both now own a `Kept`, which holds the child's handle. Killing through that needs no descriptor, and the kernel ends the wardens and replicas with their parents. No wait is without a limit.

**Cost.** Without descriptors the lab cannot wait for the child's descendants, which end a moment later, and cannot remove the cluster's folder.

**Test.** `harness::a_cluster_ends_though_its_owner_can_open_no_more_files`.
