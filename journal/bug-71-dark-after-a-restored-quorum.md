# Bug 71: after five sites are restored, the whole zone is dark for 20 s

**Open. No fix was tried.** It breaks B16 and D9 of [the list of promises](../docs/promise-list.md), and came with the fix of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md).

**How it showed.** In the scenario `five-old` of [the promise check](promise-check.md), five sites came back with disks that were 8 s old, beside two sound ones. All seven sites and both guards
refused every query for 21 s, although all had the newest zone after a second. Then they served it, marked. No answer was wrong. Before, they served throughout, at first from the old disks.

**Cause.** A replica whose disk has gone back ends, and its site runs only a candidate. A candidate has no key in the roster, so it cannot pledge, and two sound sites are one too few for an outage.
The pledges come when the wardens start the old replicas again, 20 s after the tickets.

**A cure to try.** Let the old replica go on running, without a vote, to follow the zone and to pledge. If a site has lost its keys too, only `serve_stale` helps ([the runbook](../docs/runbooks/last-sites.md)).

**Test.** lab: `known_bug_71_a_restored_quorum_beside_a_sound_site_leaves_the_zone_dark`, which is expected to fail.

The same cause showed in `long-outage`: the wardens of two of four survivors restarted their replicas at once, and queries were refused until those had loaded the zone.
