# Bug 140: the log could forget dates for which it had refused updates

**How it showed.** In a unit test of the clock, written to break the fix of [bug 98](bug-98-refused-under-a-date-ahead.md). It takes eight earlier spans of dates, two of them still ahead, so no cluster is likely to meet it.

**The cause.** With more than eight spans the narrowest gap is closed, and forgeries that are valid in it are refused. As the present span grew, another gap became the narrowest, and the first opened again. A new key could then take an update that had been refused.

**The fix.** The gap is chosen by the start of the present span, which does not move. It costs nothing.

**The test.** `no_date_that_the_log_has_had_is_forgotten_when_there_are_too_many_spans` was seen to fail without the fix.

**Tried against the fix, by running.** The clock was put through 400 random histories of 3,000 blocks, with stops, steps, dates taken back and two leaders with false uptimes. Over 100,000 of those blocks met eight spans. No date that the log had had was forgotten.
