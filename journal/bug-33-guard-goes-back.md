# Bug 33: a `nearest` guard hid an update for 14 s, and a restarted guard went back

**How it showed.** A hostile site dated a block 9.5 s ahead and replayed that version to a guard with `--max-age 5s`. By reading, a restarted guard could pass on a lower serial than before,
and a new one could follow a lost history that it was shown first.

**Cause.** The age of an answer was judged by a date that a hostile leader chooses. The highest version passed on was kept only in memory. The first seal to arrive set the roster.

**Fix.** A `nearest` guard asks every site for the SOA twice a second. It takes no version below one that f + 1 sites have vouched for within `--max-age`, by its own uptime, and without such words it asks
as a `fresh` guard does. Counting the age from the first sight of a higher seal would not do: a guard that is cut off from the honest sites sees none.

The highest version passed on is written to a file before the answer goes out. A guard follows no roster until f + 1 sites have shown its history, unless it has `--serve-stale`.

The file is flushed once a second, and at once for a marked answer. The last section has the other cases.

**Tests.** client: `nearest_keeps_to_its_max_age_though_a_seal_is_dated_ahead`, `a_guard_that_is_killed_passes_on_no_lower_serial_afterwards` and `a_new_guard_does_not_follow_a_lost_history_that_it_is_shown_first`.
All three failed before the fix.

**Reproducer.** `nearest-hides-more.py` ends with "the update was hidden for 0.3 s".

**Cost.** A `nearest` guard needs three sites in reach, where one did. Each of its workers asks each site two more questions a second. Every guard writes 16 bytes for each version that it passes on, to a new file beside its seal.

## An attempt to break it

An independent reviewer found that a loss of power could take the last second from the floor. In `fresh` mode that does no harm: an honest site has exposed each serial that goes out, so no f + 1 sites vouch for a lower one.
In `nearest` mode the serial may be one that only a liar has, and with `--serve-stale` one liar can choose the next. There an answer that shows a serial now waits for the flush, which costs it up to one flush
for each version. Other answers do not wait, since the flush has left the worker's thread. The folder is flushed too when the file is opened.

`a_serial_that_rests_on_one_site_is_on_disk_before_it_goes_out` fails without the change. It checks the order of flush and answer; no power was cut.
`nearest_bounds_the_age_of_the_seal` is as strict with three sites as it was with one. The floor can also be raised too far, which is [bug 64](bug-64-early-seal-raises-a-guards-floor.md).
