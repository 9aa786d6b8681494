# Bug 263: after a read error, `site join` took a site that had run for a new one

**How it showed.** In an attack on [the fix of bug 258](bug-258-error-passes-for-absence.md), on real processes. A site that had yet to have a recovery lacked `genesis.json`, and `zone.key` gave an error.
`site join` passed the check that the site has never run, and went on to read the zone. By reading, it would then have stored the first state in that site's data folder. `rescue join` and `site replace` share the check.

**Cause.** The check took an error for a missing file or an empty folder.

**Fix.** An error in any of its reads fails the command, as does one in looking for `genesis.json`.

**Test.** lab: `no_command_writes_over_a_site_of_which_it_cannot_tell_whether_it_has_run`, which is the case that first showed it, and was seen to fail without the fix.

**Cost.** None that we know of.

**An attempt to break it,** by reading only, tried an error in each listing and in each look for a file, and found nothing.
