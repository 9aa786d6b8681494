# Bug 138: two leaders could pass a power cut off as a step

**How it showed.** In a random test with right clocks, in which leaders come in any order. [Bug 27](bug-27-expired-takes-effect.md#the-rule) holds that two leaders cannot hide a power cut, but its test let the sites lead strictly in turn.
If one honest site was late to come back, two liars could. Updates went on, but for a week a step back would have given effect to what had expired, by up to the length of the cut.

**The cause.** An honest site that had run through the cut became the third to refute it, at its second turn. Its reading takes in only 63/64 of its uptime, and none of it just after a handover. So the reading trailed the date that the same uptime had just borne out.

A first fix let such a site count on from its block's date, but only while that inquiry lasted. A site that was rebooted in one stall, and had led only before the log knew of it, still refuted the next.
So did an honest site that had run through a cut and then saw a short step forward: the log took the whole jump for a step if three sites denied any of it.

**The fix** is one rule in place of the inquiry's five marks for each site. Each site keeps an *own date*: that of its last block, without the steps that its uptime has shown. With right clocks that is the true date, so an honest site refutes nothing.
A leader says how far its own date falls short of a jump. The log presumes the jump less the third largest shortfall, which an honest site has shown, and believes what five sites bear out. The inquiry ends when the two agree.
A stall may hide in any further jump, so [no word stands](bug-100-steps-beside-stalls.md#the-last-cases-that-could-be-fixed) after one. A step forward that shrinks opens an inquiry too.

**The tests.** `two_leaders_cannot_hide_a_power_cut_while_a_site_is_late` has the first case. `two_leaders_cannot_hide_a_power_cut_that_comes_within_a_round_of_a_stall`, which was an expected failure,
`two_leaders_cannot_hide_a_power_cut_in_a_step_forward_that_follows_it`, `steps_soon_after_a_power_cut_revive_nothing` and `while_the_clocks_are_right_two_leaders_pass_no_stall_or_power_cut_off_as_a_step` were seen to fail without the rule.
In a third of the last one's runs no rounds of leaders lie between the faults, and half of those have cuts of under 30 s too. They play the log's clock, and not whole replicas.

**Attempts to break it.** Before the last changes to the rule, the random tests ran once with 15 to 50 times their seeds, and nothing that had expired took effect. Two runs met a limit of another kind. In one of 300,000 the presumed date was 30.05 s off, where the test allows 30 s.
In one of 1.3 million a leader's block was still empty in the third round after the faults. A wider search drew six cuts, stalls, steps and handovers in a row, with as little as one block between them.
Of its 800,000 runs 12,964 gave effect to what had expired before these fixes, and 11 after them. Four of the five that were read are the last case of [bug 100](bug-100-steps-beside-stalls.md#the-last-cases-that-could-be-fixed). The fifth has handovers, for which the search played no witnesses, and was not traced.

**The cost.** An open inquiry is up to 90 bytes longer in the books. Steps forward of under 30 s each, a round of leaders apart, now count as clocks that [creep ahead](bug-26-valid-update-refused.md#what-remains).
