# Bug 231: a word from before a stall could put the reckoned date ahead

**How it showed.** In the random search of [bug 215](bug-215-stall-before-a-cut-is-believed.md), in about one run of 100,000. A site is rebooted during a step forward, and leads. A stall then ends the step and is as long, so the date does not jump.
Two honest sites show the stall, and with two liars and that site's old word it is believed. The liars can then have it counted again, and updates wait for an order.

**The cause.** When a jump is believed, each site's uptime counts on from its own date, less the steady time since its block. The steady time had not taken the stall in yet, since that takes three sites.

**The fix.** The highest steady time of any site is taken instead. A liar can so keep a reading from showing a stall until its site leads again. That site's witness shows it all the same.

**The test.** `no_mix_of_steps_stalls_restarts_and_power_cuts_revives_anything` was seen to fail without the fix, with seed 80260. It plays the log's clock, and not whole replicas.
