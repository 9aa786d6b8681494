# Bug 893: the only running AXFR was cut off

**Found by** a model that tested the clients, just after the fix of [bug 603](bug-603-old-versions-fill-the-disk.md) had caused it. No release has it.

**How it showed.** One secondary read a zone of 80 MB at 330 kB/s, beside 150 updates a second. It was cut off after 13 MiB.

**Cause.** The readers' budget counted every replaced segment that anything still mapped. A slow reader keeps one zone's worth. The replica's own recent versions then added the missing quarter.

**Fix.** A transfer, an export and a fetch each hold a `Reader`. The budget counts a segment only if it was replaced while a reader of it ran.
So neither the replica's own versions nor another secondary's quick IXFR from an old serial count.

**Cost.** The replaced segments of recent versions come on top of the budget. With `notify` those are the last 30 s, and at most 1¼ zones.

**Test.** server: `a_slow_transfer_is_cut_off_only_for_another_slow_one`.
