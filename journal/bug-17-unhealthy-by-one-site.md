# Bug 17: one hostile site made every honest one fail `/healthz`

**How it showed.** One hostile site said that it lacked some steps, offered a genuine version late, and sent it slowly. All six honest
sites then gave 503 for as long as that lasted, although they held leases and saved every update (`all-unhealthy.py`).

**Cause.** A fetch began for any version above the height from *before* its survey, and went on after the replica had passed that
version by itself. Any fetch, from however few sources, made the replica say that it was catching up.

**Fix.** A fetch does not begin, and ends, once the replica has sealed its version. A replica that has a version says that it is
catching up only while f + 1 sites, of which one is correct, offer a newer one.

**Tests.** `a_fetch_ends_when_the_replica_has_reached_its_version_by_other_means` and
`only_the_offers_of_f_plus_one_sites_make_a_replica_say_that_it_is_catching_up`, in `replica/src/sync/tests.rs`. Both failed without the fix.
`all-unhealthy.py` now sets its scene, and all six honest sites stay healthy.

**Cost.** A replica that fetches from one or two sites shows no progress in its status.

**An attempt to break it.** A second model read the fix, ran nothing new, and found no fault. Two hostile offers count as a third only beside a correct site that is ahead, and the report ends as soon as the replica has that site's version.
