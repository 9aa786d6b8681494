# Bug 151: an early roster ended a guard's answers for the rest of an outage

**How it showed.** It was found in an attempt to break the fix of [bug 64](bug-64-early-seal-raises-a-guards-floor.md), and shown on servers with set views. An outage begins just as a key period ends, and only a hostile site
has the version with the next roster. It shows that to a guard, which then refused every query, though three honest sites served the version before.

**Cause.** The guard counted only keys of the newest roster that it had seen, and the survivors still had their old ones.

**Fix.** While fewer than f + 1 sites in reach have keys of the newest roster, the guard goes by an earlier one that f + 1 have. Under such keys it hears only the word that there is an outage, so every answer is marked, and both floors hold.
That trusts no more than a guard that has just started: f + 1 keys of one roster include an honest site's.

**Tests.** client: `an_early_roster_does_not_end_the_answers_in_an_outage`, which was seen to fail without the fix. `an_earlier_roster_counts_neither_beside_the_newest_nor_below_what_that_has_exposed` pins its limits.

**Cost.** In an outage, each probe checks one more signature. With three faults, as in [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md), a guard that is cut off from the others and has seen only their roster can pass on a marked, stale answer where it refused.
