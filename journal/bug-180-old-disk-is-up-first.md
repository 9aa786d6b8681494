# Bug 180: an old disk that was up first after a power cut gave stale answers

**How it showed.** An attack on [the fix of bug 131](bug-131-pledge-from-a-bad-disk.md) found it, and real processes showed it. No site was hostile.
Sites 5 and 6 miss an update, and then all lose power. Site 7 comes back with an old disk, and a second later sites 5 and 6 follow. The three served, marked, and denied the saved name.
Both peers had shown site 7 a mark that it had forgotten.

**Cause.** A replica that hears no quorum within 0.4 s of its start pledges without one. It looked at the marks that it had heard before that, and next only when a quorum had answered. In an outage that is never.

**Fix.** While it waits for a quorum, a mark that it had forgotten ends its pledges at once, and its disk is checked against that mark. The peers cannot serve sooner, since they first wait 2 s for the absent sites.

**Tests.** lab: `an_old_disk_that_is_up_first_after_a_power_cut_makes_no_third_survivor`. replica: `a_peer_that_answers_late_in_an_outage_ends_the_pledges_of_an_old_disk`. Both were seen to fail without the fix.

**Cost.** Those three sites now refuse until a third sound one returns, as they always did if the old disk came up last. No format has changed.

**An attempt to break it,** by another model and by reading only, found nothing. A hostile peer cannot end the pledges of a sound disk, since it can show only marks that the site flushed before it signed them. A peer that is still loading wakes the check too.

**Tried against the fix, by running.** Seven real processes played the first case in eight orders of starting: the peers 0.3 to 7 s after the old disk or 3.5 s before it, the first of them killed again, and the old disk restarted
after it was found out. All three sites were asked for the saved name throughout. None denied it, and the disk was found out each time.
