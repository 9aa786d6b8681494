# Bug 77: one hostile site could stop all exports

**How it showed.** Four requests to `/zone` at each site, each of which sent one byte of its body every 15 s, made `septet export` fail at all sites with status 503, for as long as they lasted.
Every site may make such requests of every other, so one hostile site could prevent all backups.

**The cause.** A site serves four exports at a time, and whoever came first could take all four places. A place is kept while its request makes any progress. Reading slowly does as well as sending slowly.

**The fix.** An address that may ask only because it is a site's gets one place. Loopback and the addresses in `export_to` are the operator's own, and have no such limit.

**The test.** `hostile_sites_cannot_take_all_places_for_exports` failed without the fix. The first reproducer ran over loopback, which is exempt, and so was not run again.

**The cost.** Two exports at once from one site's machine are not served by the same other site.
