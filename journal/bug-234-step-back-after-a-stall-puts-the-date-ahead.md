# Bug 234: a step back just after a stall can put the reckoned date a little ahead

This bug is open.

**How it showed.** In the search that found [bug 232](bug-232-rebooted-site-refutes-a-stall.md), in 4 of 100,000 runs with steps back. The reckoned date ended about 50 s ahead and stayed so, though no clock was ever ahead.
An update that has less than that left to live then gets SERVFAIL, until `take-date-back` is ordered. Nothing is refused for good, and nothing that has expired takes effect.

**The cause.** While a jump is in question and the clocks are behind it, the steady time carries it on. A leap of the steady time is left out, since it may be the very stall that the jump has shown. But a leap of under 30 s counts, and two leaders can make one with each block.
By reading, a site that has run throughout refutes more than 30 s and a 63rd of the stall, so that bounds the error unless three were rebooted.

**What was tried.** The carrying was removed, so that only the witnesses move the jump on. The search then found no such run in 60,000. But two tests of the log's clock, whose leaders have no witnesses, found the presumed date behind the true one, which gives effect to what has expired. So it was not kept.
Bounding it by the blocks' dates was only thought through: clocks that slide back in small steps would then hold the presumed date still.

**The test.** `known_bug_234_a_step_back_just_after_a_stall_lets_two_leaders_count_some_of_it_twice` plays the log's clock.
