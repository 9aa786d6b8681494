# Bug 18: one hostile site kept a returning site from catching up

**How it showed.** While a site was cut off from all but a hostile one, that one let seven fetches fail, and then sent a genuine
version very slowly. After the cut the site stayed behind for up to 11 minutes, and when another crashed, no update was saved (`held-back.py`).

**Cause.** All sources shared one time limit, which doubled with each round of failures, and nothing looked for other sources during an attempt.

**Fix.** The sites take turns, as in a fair queue. Each has its own count of turns, which also sets its time limit. While at most f sources
serve an attempt, the replica surveys its peers every second, and gives way to any offer of a site that has had fewer turns. The version
that f + 1 sites have reached comes first. A turn that gives way is not counted, so a hostile site cannot use up a correct one's turns.

**Test.** `a_hostile_source_that_was_the_only_one_gives_way_as_soon_as_correct_ones_are_back`, in `replica/src/sync/tests.rs`. Without the fix it took 683 s.
In `held-back.py` the site now catches up, and the update is saved in 0.2 s.

**Cost.** A survey each second while a replica fetches from one or two sites. If only one or two correct sites hold the version, each
hostile site with a lower number still costs one turn of about 11 s.

**An attempt to break it.** A second model read the fix, ran nothing new, and found no fault. Two hostile sites cannot make each other give way for ever: a turn gives way only to an earlier one, and the earliest is always counted.
