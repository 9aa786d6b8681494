# Bug 202: a running survivor ignored the renewal of a later estate

**How it showed.** In a test that was written to break the fix of [bug 177](bug-177-copied-version.md), which had caused it. The others took in a late testimony and renewed. A fourth survivor copied the result, but had not settled again.
It logged that the file was no newer, and went on showing the older serial and denying a saved update. It would have ignored every further copy, until its signatures expired.

**Cause.** A version of the site's own estate outranked every other.

**Fix.** A version with a higher serial and height is taken too. The survivor then shows no serial, and refuses what differs from its estate, until it has settled again. A restart already did that.

**Test.** `a_survivor_that_is_given_the_renewal_of_a_later_estate_stops_showing_its_own` was seen to fail without the fix.

**Cost.** A hostile survivor that holds such a version of a lost history can now cause those refusals without waiting for a restart.

**An attempt to break it,** by reading only, found one limit. Until the survivor has settled again, a copy of its own estate's renewal displaced the later one, and it showed the earlier serial again.
`a_copy_of_an_earlier_renewal_does_not_displace_a_later_one` then showed that on real processes. Now no copy displaces a renewal with a higher serial, unless that was sealed before the site's own testimony, and so in a history that was rolled back.
The copy still overwrites the file, so after a restart the survivor depends on [asking the others](bug-127-serial-falls-at-a-rescue.md).

A second attempt, by reading only, tried copies of earlier, later and lost versions in each order, and found nothing more.
