# Bug 699: an update that was not valid yet barred its whole connection

**Who found it.** A model that tested the clients, with one TCP connection from each registrar to each site.

**How it showed.** About two updates a second were signed an hour ahead, a few named the apex or another zone, and each was sent again after SERVFAIL. Hundreds of valid updates of other names then got SERVFAIL for 30 s.

**Causes.** An update without an outcome keeps its names and its claim on the quota, and so does each that waits for it ([bug 396](bug-396-behind-an-expired-update.md)). Three things spread that to other names:

1. A record at the apex lay above every name. So did one at the apex of another zone, since only the number of the zone's labels was looked at.
2. Near a quota, the claims of the early update and of those behind it left no room for later ones.
3. A guard knows no room before its connection's first outcome. If the first update was early, nothing was known to fit.

**The fix.** A record counts only if some update can change what it is about. At the apex that is only the SOA's serial. An update that is signed for a later time makes no claim, and nor does one that waits for it.
Skipping every update that is sure to be refused would have been a second copy of the ledger's rules.

An update that requires one value of the SOA still overlapped all others, so behind an early one it barred its connection. But if the zone has reached that serial, it can take effect after no other change.
So it now holds back only its own names. A site goes by the serial that it shows, and a guard by the last that it has passed on.

**What remains.** If the serial is yet to come, a later update could bring it about, and so take effect first. The [promised order](../docs/updates.md#their-order) forbids that, so such an update still bars its connection.
`known_bug_699_nor_does_a_test_of_a_serial_that_is_yet_to_come` shows it.

**That has no fix.** Let the zone be at serial 7, let T require 8 and not be valid yet, and let L follow it. In their order T is refused. If L is saved first, the serial is 8, and a site that has kept T can have it executed once it is valid.
T cannot be refused beforehand either, since the date that makes it early may be wrong ([26](bug-26-valid-update-refused.md)). So L must wait or get SERVFAIL, and this is now listed as a limit.

**Cost.** Near a quota, a valid update can now take the room that an earlier one would have had once it became valid.

**Tests.** In `server/src/sequencer/tests.rs`: `of_all_that_names_the_apex_only_a_test_of_the_serial_overlaps_other_names`, `an_early_update_holds_up_no_other_name_even_near_a_quota` and `nor_does_it_at_a_guard_that_has_not_learned_the_room`.
`a_test_of_the_serial_behind_an_early_update_holds_up_no_other_name` has the SOA.
Two older tests used a deletion at the apex as their update that overlaps all. A test of the serial has taken its place.
