# Bug 940: commands took the roster and the zone keys of a lost history

**Found by** a model that read the code for comparisons of heights.

**How it showed.** Three of four sites were restored, and the fourth kept the higher, lost history. The client took its roster. By reading, `cluster-file --ds` would likewise print the DS of a key that no longer signs.

**Cause.** The highest seal won, whatever its history.

**Fix.** If the sites show different rosters or keys, the client asks for [the statements of sites with a lease](bug-632-export-of-a-lost-history.md). It prefers what may precede the newest seals of f + 1 of them, by height and by date.

**Cost.** Two more small requests, only if the sites differ. Without f + 1 leases that takes 2 s, and the highest seal still wins.

**Test.** `the_roster_of_a_lost_history_is_not_taken_for_being_higher`.
