# Bug H20: a warden rejected sound settings

**Found by** a model that checked the upgrade, and shown on the real programs by another that wrote none of the code.

**How it showed.** A site was killed as a recovery began, and its TSIG key was replaced in `site.toml`. After the next start it reported `settings-rejected`, and the old key still got the zone.

**Cause.** Any process that failed on new settings counted against them. Here that was the leftover candidate, which had a folder and no identity.

**Fix.** The end of a candidate that was started from an earlier process's folders counts against nothing. Nor does an unfit folder or a failed disk count against settings. It still counts against a new executable, which may be wrong about the folder.

**What was rejected.** Discarding a candidate without an identity unstarted. The warden would have to know the files among a replica's secrets, and other damage would still be blamed on the settings.

**Cost.** None. Bad settings still fail in the active replica, or in the next new candidate.

**Test.** `new_settings_are_not_blamed_for_a_folder_that_cannot_run`. The test of the upgrade from a site that was killed in a recovery no longer excuses the warning.
