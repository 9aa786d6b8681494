# Bug 127: after the survivors' renewal, one showed an older serial than another had

**Open.** No record was wrong or stale.

**How it showed.** In `rescue` of [the promise check](promise-check.md), at 6e44414 with seed 9440117, four sites were lost, and the other three renewed the signatures. One survivor sent a denial with serial 107, 6 ms after another had sent 109.
Both questions had no EDNS, so neither answer was marked. That breaks D4 of [the list of promises](../docs/promise-list.md), with four faults. It happened in 1 of 16,938 denials.

**Cause.** A site that has withdrawn always serves, with no lease and no pledge, and each takes up the renewed zone by itself. Here they did so up to 150 ms apart.
The two versions hold the same delegations. A client that matches three sites' serials sees no fall, since only three are left.

**Test.** Only that run has shown it.
