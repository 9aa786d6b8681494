# Bug 608: a hold closed a reserved suffix

**Found by** a model that read the code and then tried its leads on the real programs.

**How it showed.** With `co` reserved, the hold of its only name refused all new ones.

**Cause.** Only the served zone was asked for names below it.

**Fix.** Level 8 counts the held names below each name. The count that was there already would not do: it includes reservations, so reserving `gov.co` would have opened `co`.

**Test.** `a_hold_does_not_close_a_reserved_suffix_and_a_reservation_does_not_open_one`.

`known_bug_608_a_hold_closes_no_reserved_suffix_at_level_7` shows what remains below level 8.
