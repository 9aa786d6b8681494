# Bug 691: a failed `secrets/` volume ended the replica

**Found by** a model that tested the core.

**How it showed.** The volumes of `secrets/` gave EIO, or were unmounted, at three of four sites. No site answered any query, where a failed `data/` left all four serving.

**Cause.** A replica whose disk fails stays until a probe passes. The probe of `secrets/` passed whenever the mark could not be read, which was meant for one bad sector. So the replica ended, and its stand-in had no key with which to pledge.

**Fix.** If the mark cannot be read, the probe writes and removes a scratch file. A folder that was deleted from a sound volume still ends the replica, which is then replaced.

**Test.** septet: `a_replica_whose_secrets_volume_has_gone_stays_and_counts_for_an_outage` was seen to fail without the fix.

**Cost.** None. Without Landlock, an unmounted volume still looks like a deleted folder.
