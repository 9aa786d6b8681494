# Bug 1204: a candidate took its deleted folder for a full disk

**Found by** a model that checked its record of requests under disk faults.

**How it showed.** A site's `data/` was emptied while its candidate fetched the zone. The site refused queries, and never healed (promise D39).

**Cause.** A replica knew that its files were gone only by a missing image, and this one had stored none yet. So it waited for a probe of its folder to pass.

**Fix.** A replica without a stored version looks for the folder itself. If that is gone, a candidate ends, and the warden begins another.

**Test.** lab: `a_site_heals_if_its_folders_are_deleted_before_its_candidate_has_stored_a_version`.
