# Bug 36, the guard's part: honest sites were called liars, and a false rollback was reported

**How it showed.** A guard counted `old_seal` lies against a site whose flushes hung. Beside two hostile sites that released nothing it accused four honest sites, and then reported a rollback.

**Cause.** The guard took an unmarked seal that was 30 s older than another for a lie, but a site that cannot store or publish may keep its lease. Such a site also proves its newest version marked
and an older one unmarked, and the detector took that for going back. Besides, a lie was held against a site whoever had told it at that address.

**Fix.** An old seal is an excuse. Its site is asked for a later version, and only an unmarked version below the one asked for is a lie. A site counts as having gone back only by a marked proof, which is of its newest version, and only if it was asked
after five sites had shown the version that it lacks. A lie counts only if its connection has proved the site's key. Another site's key at an address proves nothing against either site,
so `impersonation` has become the excuse `wrong_site`.

**Tests.** client: `a_site_whose_seal_is_old_is_no_liar`, `sites_that_cannot_publish_what_they_have_stored_are_not_rolled_back` and `what_a_stranger_says_at_a_sites_address_is_not_held_against_the_site`.
The last two failed before the fix, and the first fails when an old seal is made a lie again. The lab has the behaviour `hide-release`.

**Reproducers.** `honest-site-accused.py` ends with "the guard accused nobody". `unreleased-versions.py` ends with "the guard accused no honest site, and reported no rollback", and the guard names the site that replays.

**Cost.** A site that replays an old version is named only when it answers below the height asked for. One label of the metrics has changed.

## An attempt to break it

An independent reviewer went through each lie, and found no reply of an honest site that counts as one. But a marked proof is no longer always of a version that its site has stored,
so a false rollback could still be reported: see [bug 63](bug-63-unstored-version-counted-as-stored.md).
