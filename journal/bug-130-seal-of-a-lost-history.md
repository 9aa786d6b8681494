# Bug 130: one hostile site could darken a cluster that had been rolled back

**How it showed.** An attack on [the fix of bug 93](bug-93-stale-answers-while-catching-up.md) found it, and a test with a real replica showed it. It was not played on real processes.
A hostile site keeps a seal of the history that a rollback has lost. A site that is shown it takes itself to be far behind, and refuses all queries in every outage until the new history has nearly reached that height.
It also judges expiry by that seal's date. If that was far ahead, it withholds its signatures in a healthy cluster too, which is older than bug 93. Anyone on the path to a transfer port could do the same.

**Cause.** A peer sends a seal, and a proof that tells of which history it is. Nothing tied the two, so the liar could send the proof of a present seal. It could also show the lost seal
before the restored cluster had gone on, when the two did not disagree yet. The site kept the highest seal for as long as it ran.

**Fix.** A site keeps the seal that is in the proof, with its pauses, and compares those with its own each time that it uses the seal.

**Test.** `a_seal_of_a_lost_history_neither_darkens_an_outage_nor_expires_the_signatures` plays both ways. Without the fix it was seen to show both harms in both.

**Cost.** One more look into the books for each use, while a peer is known to be ahead.

**Tried against the fix.** By reading: a proof that is missing or another seal's, a version that is offered with such a proof, and a site that only stands in. None does harm. The check of a disk had the same flaw, which is [bug 182](bug-182-lost-seal-keeps-a-site-from-voting.md).
