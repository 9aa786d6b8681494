# Bug 2095: at `memory_mb`, deletions made the zone grow

**Found by** a model that wrote none of the code, in a check of [the fix for denied glue](bug-queued-glue-is-denied.md).

**How it showed.** The queue of glue had stopped at the memory limit. Its hosts' owner deleted one of the two addresses of each, and 25 such updates took the zone to over 150%.

**Cause.** Two fixes met. A full site votes for updates that only delete, and any change of a queued host brought it into the zone, with its 103 empty non-terminals.

**Fix.** Only a host that gets a record skips the queue. One that is in the zone already shows a deletion at once, as before.

**Cost.** A queued host that only loses an address keeps waiting.

**Test.** ledger: `the_deletion_of_one_address_brings_no_queued_host_into_the_zone`.
