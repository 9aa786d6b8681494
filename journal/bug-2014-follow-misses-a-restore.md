# Bug 2014: after a busy primary was restored, the cluster differed from it for good

**Found by** a model that wrote none of the code.

**How it showed.** The primary was restored from serial 15 to 10, and its feed took it to 20 before `follow` asked again. The IXFR from 15 was of the other history, and fitted. Ten names differed, and nothing said so.

**Cause.** `follow` asked for the whole zone only if it had seen the lower serial.

**Fix.** It takes differences only from a primary that has answered ever since this process took its whole zone. So a start and any failed request cost an AXFR, even at an equal serial.
A primary can also be replaced between two polls, or during a long transfer or check, so the whole zone is taken once a day in any case. An IXFR that always breaks off now gives way to an AXFR too.

**What was not chosen.** Asking for the last difference again, and comparing it. Two histories can share their last difference, and primaries merge and drop differences.

**Cost.** Each start, each failed request and each day cost one AXFR, during which no change is sent. At 4 million names that took about 24 s on busy cores, where a start took under 2 s before.

**Test.** `a_primary_that_was_out_of_sight_may_have_another_history_so_its_whole_zone_is_taken`, and `follow::a_primary_that_was_restored_and_has_passed_its_old_serial_is_followed` in the lab.
An older test in the lab required that a restart takes no whole zone, which was this bug. It now requires exactly one, and still that the cluster's zone is not fetched.
