# Bug 234: a step back just after a stall can put the reckoned date a little ahead

**Fixed** at level 8.

**How it showed.** In the search that found [bug 232](bug-232-rebooted-site-refutes-a-stall.md), in 4 of 100,000 runs with steps back. The reckoned date ended about 50 s ahead and stayed so, though no clock was ever ahead.
An update that has less than that left to live then gets SERVFAIL, until `take-date-back` is ordered. Nothing is refused for good, and nothing that has expired takes effect.

**The cause.** While a jump is in question and the clocks are behind it, the steady time carries it on. A leap of the steady time is left out, since it may be the very stall that the jump has shown. But a leap of under 30 s counts, and two leaders can make one with each block.
By reading, a site that has run throughout refutes more than 30 s and a 63rd of the stall, so that bounds the error unless three were rebooted.

**What was tried first.** The carrying was removed, so that only the witnesses move the jump on. The search then found no such run in 60,000. But two tests of the log's clock, whose leaders have no witnesses, found the presumed date behind the true one, which gives effect to what has expired. So it was not kept.
Bounding it by the blocks' dates was only thought through: clocks that slide back in small steps would then hold the presumed date still.

**The fix.** The steady time carries a jump on only as far as the own dates of three sites, and the skew. An own date is a date and not a length of time, so it counts no stall twice, and one of the three is honest.
If the jump is true, every honest leader bears it out, so two liars cannot hold it still.

The bound alone failed `a_step_back_hides_no_power_cut_that_has_just_ended_a_step_of_its_length`, by 6 s that no own date covers. So a block in which the date jumps may still add 10 s. Leaders cannot repeat that, since it takes five clocks.
An allowance of 2 s in every block was tried too. It failed the same test, and leaders could have added it up.

**The cost.** A rule of execution has changed. Until three sites have borne a jump out, the presumed date may now lag by the time between their blocks. The witnesses bound that at 30 s, as before (D43).

**The tests.** `a_step_back_just_after_a_stall_lets_no_leader_count_some_of_it_twice` plays the log's clock, and was an expected failure before. `known_bug_234_nor_at_level_7` shows what remains. The search that first showed the bug was not run again.
