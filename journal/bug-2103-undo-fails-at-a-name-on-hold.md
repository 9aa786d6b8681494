# Bug 2103: `undo` restored nothing of a held name whose host had been deleted

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A thief replaced a name's server and deleted the old one's address, and the operators put the name on hold. The dry run of `undo` exited with 0, but the sites refused its update. After the release, the thief's server was in the DNS.

**Cause.** A key that cannot lift a name's hold may not add hosts to it. `within_rules`, which cuts a repair down to what the sites take, did not know that rule.

**Fix.** It leaves those hosts out, so the NS and DS records come back. Both the dry run and the real one list the name as skipped, and say to add the hosts at the release. `sync` with an export shares the code.

**Test.** `a_name_on_the_operators_hold_gets_back_all_but_its_deleted_hosts`.
