# Bug 644: a last site did not notice a deleted segment

**Found by** a model that tested the leads from a reading of the storage code.

**How it showed.** One segment was deleted at a last site with `serve_stale`. The site answered on from memory and reported nothing. When its recovery was overdue, the warden restarted the replica, and the zone was gone.

**Cause.** The store looked for missing segments only after it had stored a version, and an outage has none. The warden spared a replica only if its whole data folder was gone.

**Fix.** The store also looks after 2 s without a version, and then writes the segment and an image from memory. That takes time and room, so the warden also notes which segments each process has got from it.
If one has gone unasked, a held-up recovery does not restart that replica until a candidate has loaded the zone. No replica can feign this, since only its warden can unlink a segment.

**Test.** lab: `a_last_site_writes_a_deleted_segment_anew` was seen to fail without the fix. warden: `only_a_segment_that_goes_unasked_counts_as_lost` tests the warden's record.

**Cost.** One listing of the segments every 2 s in an outage.

**Its limit.** A replica that crashes, is stopped, or makes way under `stop_first` before it has written the segment still takes the only copy with it.
