# Bug 1091: the status said nothing of a site that had rejoined from an old disk

**Found by** a model that restored three sites under load.

**How it showed.** The status counted no fault. Twelve seconds after it had rejoined, one replica ended for lack of a voting key.

**Cause.** A replica that [rejoins](bug-24-three-old-disks.md) cleared `unfit`. But it is not sound until it is replaced: a restart makes it unfit again, and it may lack the keys that it had logged for later resharings.
This snapshot was of a candidate that had yet to make those. The second resharing after the rejoin needed one. That loss is bug 24, which stays open.

**Fix.** It reports `rejoined` for the rest of its run, and the status warns and says what to avoid. It does not count as a fault, since it serves and votes.

**Test.** `a_replica_that_has_rejoined_reports_that` fails without the fix. The run that first showed it was not repeated.
