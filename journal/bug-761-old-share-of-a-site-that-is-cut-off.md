# Bug 761: a site that is cut off keeps its old share (open)

**Found by** a model that read the manual for limits that no list named.

**How it shows.** An attacker holds two sites until they are replaced, cuts a third off before it hears of that, and then breaks in there. It has three shares of one period, and so the key, though it never held three sites at once. This was not played on real processes.

**Cause.** A site erases a share only when it has stored a sealed version of a later period.

**Fix.** None was tried. Erasing shares after a time without news would lose the key in a long outage, since such a site hears just what one of the last three survivors hears. Nor would that suffice: the thief can break in a moment after the resharing.
The warden would have to withhold the share under a lease, for whose end each resharing waits. That was not built.

**Test.** `known_bug_761_a_site_that_is_cut_off_during_a_resharing_gives_a_thief_no_old_share` opens the old share from that site's secrets. It does not work out the key.
