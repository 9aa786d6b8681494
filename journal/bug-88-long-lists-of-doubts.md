# Bug 88: a liar's long list of doubts held up the pledges of an outage

**How it showed.** A review of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)'s fix found it, and a test of the tally measured it. It was not played on real processes.
A hostile site may answer each question for a pledge with 4 MB of new doubts. Weighing two such lists took 262 ms of CPU time, on the thread that also asks for pledges, which then rests as long.
A pledge lasts 160 ms, so two liars could keep the honest ones from being renewed in time.

**Cause.** Each fact of each list was sorted and counted, although two lists alone can put nothing in doubt.

**Fix.** A fact that fewer than the *n* needed pledges clear is in one of the *n* shortest lists. Only those are sorted, and the others are skimmed for their facts. The same lists now take 16 ms.

**Test.** `the_longest_lists_of_two_liars_are_weighed_in_less_time_than_they_take_to_sort` compares the CPU time of one thread for both. It was seen to fail without the fix.

**Cost.** None.

**What remains.** Each list is still received, hashed and decoded, which was not measured. A liar's list is sorted if its pledge is needed, and then it can darken the zone anyway, by withholding it.

**An attempt to break it** found nothing, by reading alone. A long list cannot pass for a short one, since lists are ranked by the very facts that are then sorted, and repeats are counted.
Its size is bounded before it is decoded. Two liars that invent rosters and [moves](bug-91-pledge-of-a-replaced-machine.md) can have the honest lists weighed a few times, and no oftener.
