# Bug 33: a `nearest` guard hid an update for 14 s, and a restarted guard went back

**How it showed.** A hostile site dated a block 9.5 s ahead and replayed that version to a guard with `--max-age 5s`. By reading, a restarted guard could pass on a lower serial than before,
and a new one could follow a lost history that it was shown first.

**Cause.** The age of an answer was judged by a date that a hostile leader chooses. The highest version passed on was kept only in memory. The first seal to arrive set the roster.

**Fix.** A `nearest` guard asks every site for the SOA twice a second. It takes no version below one that f + 1 sites have vouched for within `--max-age`, by its own uptime, and without such words it asks
as a `fresh` guard does. Counting the age from the first sight of a higher seal would not do: a guard that is cut off from the honest sites sees none.

The highest version passed on is written to a file before the answer goes out. A guard follows no roster until f + 1 sites have shown its history, unless it has `--serve-stale`.

The file is flushed once a second, and at once for a marked answer. So a guard whose machine loses power can still forget the last second of unmarked answers. It then goes back only if f + 1 sites vouch for a lower version.

**Tests.** client: `nearest_keeps_to_its_max_age_though_a_seal_is_dated_ahead`, `a_guard_that_is_killed_passes_on_no_lower_serial_afterwards` and `a_new_guard_does_not_follow_a_lost_history_that_it_is_shown_first`.
All three failed before the fix.

**Reproducer.** `nearest-hides-more.py` ends with "the update was hidden for 0.3 s".

**Cost.** A `nearest` guard needs three sites in reach, where one did. Each of its workers asks each site two more questions a second. Every guard writes 16 bytes for each version that it passes on, to a new file beside its seal.
