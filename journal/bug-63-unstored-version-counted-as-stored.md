# Bug 63: an outage could make a guard report a false rollback

**How it showed.** It was found by reading, and then shown on servers with set views. Three disks are full, so a version is sealed and never released. All sites prove it to a guard, marked as in an outage.
Then those three show the version on their disks, and two hostile sites do the same. The guard reported a rollback, and refused every query.

**Cause.** The guard took a version that five sites had shown for one that they had stored. In an outage a site serves its newest sealed version, stored or not.

**Fix.** A proof that is marked as in an outage does not count towards the version that five sites have stored. It still counts as a sign of another history, and of a site that has gone back.

**Test.** client: `a_version_that_sites_serve_in_an_outage_and_could_not_store_is_not_missed`, which fails without the fix.

**Cost.** A guard that has seen a version only during an outage does not miss it after a restore, until the restored cluster seals again.
