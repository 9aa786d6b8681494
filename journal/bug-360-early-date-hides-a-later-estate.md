# Bug 360: an early date hid a later estate from a survivor

**Fixed.** It gave wrong answers, which were marked.

**How it showed.** In an attack on the fixes of bugs [127](bug-127-serial-falls-at-a-rescue.md) and [280](bug-280-dropped-testimony-hides-later-estates.md), on real processes. Two survivors renewed a later estate while their clocks were ten minutes behind.
A third was in reach, and went on denying a saved update. A testimony that is dated ahead does the same, as does a step back of the clocks before the last updates.

**Cause.** A survivor took any seal that was dated before its own testimony for one of a history that was rolled back. It neither heeded nor offered it.

**Fix.** It heeds every genuine seal with a higher serial.

**Tests.** `a_survivor_learns_of_a_later_estate_whatever_the_date_of_its_seal` is the first case, and was seen to fail without the fix. `a_testimony_that_is_dated_ahead_hides_no_later_estate` tests the rule alone, and asserts the opposite of what an earlier test did.

**Cost.** In a cluster that was once rolled back, whoever has a seal of the lost history with a higher serial can now make every survivor refuse, and not only one with a very old testimony. `serve_stale` ends that.

**An attempt to break it,** by reading only, found nothing beyond that cost. The date still decides whether a copied renewal counts as covered, and whether an earlier one may displace it.
With an early date both end in a refusal, since the survivor has by then heard the higher seal.
