# Bug 67: void blocks ended all pledges in a long outage

**How it showed.** In seed 9600067 of the simulator at `b76c096`, one of 500 new ones, all sites stopped serving after a minute of an outage. No answer was wrong.

**Cause,** as read from that run's log. It came with [the fix of bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md). A site gives no pledge if over 512 blocks may be final beyond its seal.
Two hostile sites kept ordering going and signed nothing, across a handover. The engine of the epoch that had ended ran on, as it does until the handover is sealed, and its void blocks counted too.

**Fix.** The blocks of an epoch that the executed log has left are passed over, unless they were executed. They can never take effect.

**Test.** `the_void_blocks_of_an_epoch_that_has_ended_do_not_keep_a_site_from_pledging`, which was seen to fail without the fix. The seed now takes another course, and passes
with and without it. Nobody else has yet tried to break the fix.

**Cost.** None. Over 512 blocks of one epoch that are notarized and not final still end a site's pledges, which takes the attack of [bug 43](bug-43-long-timeouts.md) first.
