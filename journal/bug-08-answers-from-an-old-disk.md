# Bug 8: a site that came back answered from its old disk

**How it showed.** A site that had been away, or had got an old disk back, denied names that were saved meanwhile, with valid signatures and a mark
(`old-disk-denies.py`). It did so whenever it had no lease yet and did not know that it was behind, and for queries without DO even when it knew.

**Cause.** The stored version was the source of marked answers from the moment at which it was loaded.

**Fix.** A site has no such source any more. It answers under a lease, which it gets only when it has caught up, or in an outage, in which it needs
a zone as new as those of the sites that pledge. A site whose disk is known to have gone back gives no pledge itself.
[Bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md) has the design.

**Tests.** `unbound_gets_no_stale_answer_from_two_sites_that_are_cut_off_or_come_back`, and every seed of the simulator, which restarts sites on old disks and now
judges marked answers too. Its planted bug `marks-when-cut-off` and the model's mutant `NewerVersionCounts` put the bug back, and were seen to break the checks.

**The reproducer** now ends with "no saved name was denied". The returning sites refused 700 to 900 of its queries each time.

**Cost.** A site that returns answers SERVFAIL until it has caught up.

## An attempt to break it

[Bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md#an-attempt-to-break-it) has the review. A site that came back could still answer from its old version beside two liars, or two others with old disks ([bug 87](bug-87-three-pledges-outvote-four-sites.md)).
