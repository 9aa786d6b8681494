# Bug 182: a seal of a lost history kept a restored site from voting

**How it showed.** A search for siblings of [bug 130](bug-130-seal-of-a-lost-history.md) found it, and a unit test showed it. It was not played on real processes.
After a rollback, a site starts from a version before the fork. One peer shows it a seal of the lost history, and it then fetches the new history from the others.
It neither voted nor pledged until the new history had reached the height of that seal, or it was restarted. One hostile site could do that to each restored site that came late.

**Cause.** A replica does not vote while it lacks a version that a peer has proven. It compared the histories only when it was shown the seal, and kept just the height.

**Fix.** It keeps the seal, and compares the histories each time that it uses it.

**Test.** `a_seal_of_a_lost_history_keeps_a_replica_from_voting_only_until_it_has_taken_the_other`, which was seen to fail without the fix.

**Cost.** None that we know of. A finalization of the lost history is still [bug 96](bug-96-replayed-finalization.md).

**An attempt to break it,** by another model and by reading only, found nothing. A seal is kept only from a first answer, so their number is bounded. Seals of one history always agree, so no leader can have a true one ignored.

**Tried against the fix, by running.** The unit test was played with two liars, with the liars answering first and late, and with the replica taking the other history before and after they answered. It voted each time.
