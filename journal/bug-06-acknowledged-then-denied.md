# Bug 6: after a crash, the sites that had acknowledged an update denied it

**How it showed.** All replicas were killed between an update's acknowledgments and its seal, and three were started again. Until a quorum
was back they denied the name, with valid signatures and a mark (`acknowledged-then-denied.py`).

**Cause.** An update is acknowledged [before it is sealed](unsealed-versions.md). Its block was on those disks, but a site without
a lease served its newest sealed version and never looked at the blocks above it.

**Fix.** In an outage each site executes those blocks on a copy, and tells the others what they change. All refuse those facts until they have a
version with them. A site always refuses what its own blocks change, also beside false pledges and with `serve_stale`.
[Bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md) has the design.

**Tests.** `sites_that_have_acknowledged_an_update_do_not_deny_it_after_a_crash` plays the scene on real processes. The model's mutants
`OnlyExecutedBlocks` and `NoOwnDoubts`, and the simulator's planted bug `no-doubts`, take the fix out, and were seen to break the checks.

**The reproducer** now ends with "the sites that acknowledged the update do not deny it".

**Cost.** The names in those blocks get SERVFAIL until five sites are back, since three cannot sign their new records. No format on disk has changed.

## An attempt to break it

[Bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md#an-attempt-to-break-it) has the review. Reading found no way to make a site deny what it has acknowledged.
