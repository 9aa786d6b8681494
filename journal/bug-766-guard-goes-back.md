# Bug 766: a guard went back behind what it had shown

**Found by** a model that compared the manual and the journal with the list of bugs. It has three parts, which were shown on servers with set views.

## A marked answer lacked what a referral had shown

**Cause.** An answer without a serial raised the floors only to what three sites had exposed.

**Fix.** The guard remembers the version from which each name's marked answer came (`guard/marked.rs`). An earlier version may give only the same answer.
The highest such version is on disk before the answer goes out, and holds for all names once the guard has forgotten them: after a restart, or after 200,000 names.

One floor for all names would be simpler, but two liars could then [end the guard's answers](bug-64-early-seal-raises-a-guards-floor.md) with one early seal.

**Cost.** They still can, if the guard is restarted or asked for that many names before an honest site in reach has that version (D55). Up to 9 MB, and one more flush for each version in an outage.

**Test.** `a_referral_does_not_go_back_nor_after_a_restart`, which was seen to fail without the fix.

## The serial fell after the state folder was lost

**Cause.** A guard without files took itself for new, and gave denials the sites' SOA although they doubted it.

**Fix.** It now does so only once the sites have vouched for a serial, as after a reboot. It asks them for one at its start: without that, a test with BIND failed behind a guard that had had no query before the outage.
An administrator can still give the old serials up, by removing `.floor` alone.
Three sites that are *sure* of a serial below one that was shown are [limit 9](bug-09-stale-answers-from-sites-that-are-cut-off.md), or restored, and only a guard with its files can tell.

**Cost.** Behind a guard that first starts in such an outage, BIND resolves no unsigned delegation until that file is removed (D55).

**Test.** `a_guard_whose_folder_is_lost_shows_the_sites_soa_only_once_its_floor_is_given_up`, which was seen to fail without the fix.

## A restart brought old keys back

Killed within a second of a new roster, a guard trusted the old keys again, since [the seal was saved once a second](bug-162-restart-forgets-the-roster.md).
It now saves a new roster before its next answer. That costs the answers one flush at each recovery of a site, and at most 200 ms. A disk that takes longer leaves the old gap.

**Test.** `a_roster_is_saved_before_the_first_answer_under_it`.
