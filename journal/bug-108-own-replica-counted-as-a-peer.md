# Bug 108: a cold recovery counted the site's own replica among the peers that have its history

**How it showed.** It was found by reading, and then shown on real processes. `site recover --cold` erases a disk only if f + 1 peers show a version as new. It asked all sites, its own too. So while its replica
ran without a quorum, the word of two hostile peers was enough, and the only honest copy of a history could be erased.

**Cause.** The list of sites to ask was the whole roster.

**Fix.** The site leaves itself out.

**Test.** lab: `a_sites_own_replica_is_not_one_of_the_peers_that_have_its_history`, which was seen to fail without the fix.

**Cost.** None.
