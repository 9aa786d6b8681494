# Bug 2140: on the map, acknowledgments disagreed on the room in a quota

**Fixed.** The benchmark found it. The fix of [bug 2062](bug-2062-room-and-roster-after-a-pause.md) had caused it.

**How it showed.** At 300 updates a second with timekeepers, the median rose from 317 to 373 ms, although each site's own stages took as long as before.
[The fix of bug 2118](bug-2118-parallel-updates-went-one-by-one.md) brought the median back, but a replica then took 2,470 µs for an update in place of 1,920.

**Cause.** A site told the room only if its peers had been asked after the update arrived. Frankfurt and London acknowledge at about the time that such an ask takes, so some replies had the room and some did not.
A client needs three that say the same, and waited for a farther site. The fix of 2118 made those sites ask their peers all the time. We had first suspected the new holds on packets.

**Fix.** The room follows the rule for queries, by which an outside clock confirms a lease too. A site that lacks the confirmation asks that clock first, and its peers only if it has none.

**Cost.** None that was measured: the median is 316 ms and the p99 339 over 40 s, against 316 and 341 before bug 2062's fix.

**Test.** `an_outside_clock_lets_the_room_be_told_as_far_as_the_grants_last`.
