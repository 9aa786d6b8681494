# Bug 104: two sites that were short of memory and one that was lost stopped the log

**How it showed.** In the simulator, in a review of [bug 52](bug-52-memory.md)'s fix. Two sites reached their limit and proposed no updates, so they lost their turns as censors. Then a third site was cut off, and no block was finalized any more.
Updates must stop there. But so did the seals, and the recovery that gives a site more memory needs the log.

**Cause.** All remaining leaders had updates in every block, and those got four votes. Updates expire, and turns come back, by the log's own time, so neither happened.

**Fix.** After a whole lap of views without a block, a leader proposes one without updates. Since [bug 143](bug-143-updates-starve-on-thin-links.md) it does so only if a site has refused updates in those views.

**Test.** lab: `two_sites_that_are_short_of_memory_and_a_lost_one_do_not_stop_the_log`. It failed without the fix. It requires a new version in every 10 s, and plays no recovery.

**Cost.** After seven such views in a row, updates wait one view longer. No format has changed.
