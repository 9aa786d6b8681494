# Bug 149: a guard marked an answer without asking a site that had just come back

**How it showed.** It was found in an attempt to break the fix of [bug 106](bug-106-guard-settles-too-soon.md), and shown on servers with set views. Two hostile sites hold a reply back until the honest ones are connected again, as after each key period.
A guard with `--serve-stale` then passed on the liars' old data, marked. Without that switch the same moment could get an answer marked that was not stale.

**Cause.** A site that was connected no longer counted as away. But a query learned of it only at its next timer or probe, up to 250 ms later, so nobody seemed left to ask.

**Fix.** A query takes in the sites in reach just before it decides.

**Test.** client: `a_site_that_has_just_come_back_is_asked_before_an_answer_is_marked`, which was seen to fail without the fix.

**Cost.** None.
