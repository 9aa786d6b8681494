# Bug 693: under `--no-restart`, a site went down when its disk had room again

**Found by** a model that tested the core.

**How it showed.** A disk was full for a second. When it had room again, the log said that the replica "stays down until `septet site start 1`".

**Cause.** The replica ends in order to be restarted, and the warden took that for any other failure.

**Fix.** A replica tells its warden that it waits for its disk. When it then ends by itself, or ends for lack of room, it is always restarted. A false report gains a thief only a restart, which is the default. A warden of 0.1.0 ignores the report.

**Test.** septet: `a_site_returns_after_a_full_disk_even_under_no_restart` was seen to fail without the fix.

**Cost.** None.

**Its limit.** If the disk works again within the moment between the failed write and the first probe, the replica cannot tell what the cause was, and its exit counts as any other.
