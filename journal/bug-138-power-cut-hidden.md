# Bug 138: two leaders could pass a power cut off as a step

**How it showed.** In a random test with right clocks, in which leaders come in any order. [Bug 27](bug-27-expired-takes-effect.md#the-rule) holds that two leaders cannot hide a power cut, but its test let the sites lead strictly in turn.
If one honest site was late to come back, two liars could. Updates went on, but for a week a step back would have given effect to what had expired, by up to the length of the cut.

**The cause.** An honest site that had run through the cut became the third to refute it, at its second turn. Its reading takes in only 63/64 of its uptime, and none of it just after a handover. So the reading trailed the date that the same uptime had just borne out.

**The fix.** While the inquiry lasts, a site that has borne out the date of its block counts on from that date.

**The tests.** `two_leaders_cannot_hide_a_power_cut_while_a_site_is_late` and `while_the_clocks_are_right_two_leaders_pass_no_stall_or_power_cut_off_as_a_step` were seen to fail without the fix. The second passed 500,000 runs once,
and the random test of bug 100 passed 3 million again. They play the log's clock, and not whole replicas.

**The cost.** An open inquiry is two bytes longer in the books.

**What remains.** A site that was rebooted or replaced in one stall, and has led only before the log knew of it, keeps a reading from before that stall until it leads again. If a second stall or a power cut comes first, it and two liars refute that one.
Without the two rounds of leaders between its faults, the random test met this in about one run of 300. The mend would keep more of each site in the books, and was not reached.
`known_bug_138_two_leaders_hide_a_power_cut_that_comes_within_a_round_of_a_stall` shows it. Status reports the jump, and `take-date-back` ends the danger. Cuts of under 30 s that follow each other closely can add up to such a jump too.
