# Bug K91: a parent dated 2^64 - 1 ms ended its leader's replica

**Found by** the simulator, with seed 33 and the attack `false-time`.

**Cause.** A chair builds on its own block before anybody has judged that block's date. Four sums on the way to the next block's date could overflow if the parent had the last date of all.
It was seen only at the hostile site itself. One of the sums is also in the voters' check, so we do not rely on that.

**Fix.** Three sums saturate, and the voters' check of the least step is a checked sum. No block's result changes, and it costs nothing.

**Test.** `dates::tests::a_parent_with_the_last_date_of_all_ends_no_process`. Seed 33 stays a fixed seed, but had drifted away from the bug.
