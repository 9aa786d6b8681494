# Bugs 870 and 871: a site that was left out of a raise stayed out after its upgrade

**Found by** a model that checked a record of requests during an upgrade.

**How it showed.** Sites were left out of `raise-level 8`, and then got a new pin and `site recover`. If the cluster needed their votes, updates still waited (870). If a routine recovery had begun before, the site went on refusing (871). Both lasted until the recovery was overdue.

**Cause.** The candidate's ticket needed the vote of the old replica, which stayed on an executable that could never vote. And a candidate that ran already was taken to serve the operator's request, whatever its executable.

**Fix.** When a candidate gets its ticket, and a seal shows a level that the old replica's executable lacks, the warden restarts that replica on the new one. An operator's request ends a candidate that is catching up on another executable.

**Tests.** septet: `a_replica_that_lacks_the_level_is_restarted_on_the_new_executable_for_its_successors_ticket` and `a_recovery_that_is_under_way_changes_to_the_executable_that_an_operator_asks_for`.

**Under a warden of 0.1.0.** A pin does not replace the warden, so both still happened. But that warden takes a new pin for all its processes when the site is stopped and started.
So `site recover` does that first, if the replica reports `unknown-level` and knows fewer levels than the command. Such a replica neither answers nor votes, and a liar gains only its own restart. If the command is killed in between, the site stays stopped.
The guide now runs the new program's `site recover`. With that of 0.1.0, nothing of this release has a say, and the service must be restarted.
`a_site_that_was_left_out_of_a_raise_is_started_anew_for_its_recovery` tests the command against a mock warden.

Each of the three tests fails when its fix is taken out. No test shows what remains under wardens of 0.1.0. The fault is in that program, of which the tests have only stored files, and a mock of it would test only the mock.

**Closed.** What remained needed a site of release 0.1.0, and a release now [speaks one protocol](one-protocol.md). The code and the tests for that case are gone.
