# Bug 1093: the wardens of `septet up` filled a shared disk, and it waited for ever

**Found by** a model that tested large zones.

**How it showed.** Four sites with 400,000 delegations shared a disk of 2,160 MB, which is five states for each. It was full during the first signing, with 1,005 MB in files. `up` then printed only "waiting for site 1".

**Cause.** Each warden sized its reserve as if all the free room were its own site's. Together they took 1,150 MB.

**Fix.** `up` tells its wardens how many sites share the disk, and each counts only its part of the free room. If more than f disks fill all the same before the zone is signed, `up` ends and says so.
A cluster that has its zone keeps running, and `up` names the site's disk as what it waits for.

**Cost.** On a tight shared disk some wardens keep no reserve, and log that. Wardens that are started by hand on one disk still know nothing of each other.

**Tests.** `sites_that_share_a_disk_of_the_advised_size_sign_their_zone` and `up_ends_with_the_cause_if_the_disk_is_too_small_for_the_first_signing`.
The four sites above now sign their zone on a disk of 4.5 states for each.
