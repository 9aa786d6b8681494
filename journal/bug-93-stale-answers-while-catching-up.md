# Bug 93: a site could serve an old zone in an outage while it fetched a much newer one

**How it showed.** A review of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)'s remaining cases found it, and a test of the tally showed it. It was not played on real processes.
Two sites return after a long absence, one is down, and two are hostile. The two that return and the two liars make the four pledges that are needed. So they served their old zone, marked,
for as long as their transfers took, although each had checked the seal of the newer one. That takes more than two faults.

**Cause.** Two objections are too few, since they may be lies. But a seal is no lie, and the tally did not know of it.

**Fix.** A site serves on no pledges while it knows a genuine seal with another serial that is over 512 blocks above its own. A liar cannot darken three honest survivors with that. One of them has voted for that block,
and no site votes while it knows of 256 final blocks above its own seal. So it has a version for the others to fetch.

**Test.** `no_pledges_make_a_site_serve_that_has_seen_a_seal_far_above_its_own`, which was seen to fail without the fix.
`a_replica_that_is_shown_a_seal_far_above_its_own_waits_for_no_pledges` follows the seal from the transfer port. A seal of a lost history was [bug 130](bug-130-seal-of-a-lost-history.md).

**Cost.** Such a site could not have counted that survivor's pledge anyway. The exception is an outage that begins just as [over 512 blocks](bug-116-dark-without-finalizations.md) become final at once:
a liar that alone keeps their seal can then darken the survivors. `serve_stale` overrides the rule.

**What remains** is in [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md#what-remains): a site that is less far behind, or only stands in, is not protected.
