# Bugs 23, 373 and 753: a site had no witness by default

**Who found it.** A model that compared the manual's limits with the code.

**How it showed.** Restored sites [go on without saved updates](bug-373-three-restored-sites.md) unless they have witnesses. `site init` made none unless it was asked to, and the status said `OK`.

**Cause.** Only the administrator knows what the snapshots leave out, so there is no default folder. That had been taken as a reason to do without.

**Fix.** Beyond loopback, `site init` needs `--witness` or `--no-witness`. A site that exists keeps running, and reports `no-witness` until its administrator has chosen.
So does a replica under a warden of release 0.1.0, since [its votes cannot wait](bug-402-witness-that-lags.md).

**Test.** `a_real_site_is_made_without_a_witness_only_on_request`.

**Cost.** Scripts that run `site init` need one more option.

**What remains.** After `--no-witness`, or with a witness that is restored with its site (753), nothing in reach differs from a power cut.
`known_bug_373_three_restored_sites_without_witnesses_lose_no_saved_update` and `known_bug_753_a_site_that_is_restored_with_its_witness_denies_no_saved_update` show both.
