# Bug 1423: `sync` deleted a name that it reported as skipped

**Found by** a model that tested the operators' tools.

**How it showed.** The owners file listed a name that the zone file lacked. `sync` printed that it had skipped it, and deleted it. Another registrar then took it.

**Cause.** A line that does not fit the zone file was reported, and did not stop the change.

**Fix.** It stops it.

**Cost.** A script that keeps deleted names in its owners file must leave them out, or they stay in the zone.

**Test.** `a_name_that_only_the_owners_file_has_is_skipped_and_stays`.
