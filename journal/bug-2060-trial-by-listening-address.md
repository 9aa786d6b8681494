# Bug 2060: a site that listened on loopback passed for a trial

**Fixed.** A model that wrote none of the code found it by reading, as another case of bug H13.

**How it showed.** A site whose card and `peer_listen` are on loopback, in a cluster whose other sites are not, could keep its witness in memory or on its own disk, and its files in memory. It ran without a sandbox unasked, and did not report a missing witness.

**Cause.** Four places took `peer_listen` as the sign of a trial, while the clocks went by the genesis file.

**Fix.** `warden/src/trial.rs` has the one test: all sites of the genesis file are on loopback. `site init` has no such file yet, so it goes by the site's own card, and `site join` checks again.

**Cost.** Such a site now meets the checks of any real one. The rule also spared a site that had been moved off loopback, which is [bug 2115](bug-2115-moved-trial.md).

**Tests.** Three tests had made a trial's site real by its `peer_listen`. They now found a cluster with one site beyond loopback, and check a site that is on it: `a_site_does_not_start_without_a_sandbox_unless_its_administrator_allows_that`, `a_site_that_has_its_witness_in_memory_fails_its_check_and_reports_that_and_votes` and `a_site_takes_the_folder_under_its_witness_for_none_and_votes_again_when_that_is_mounted`.
