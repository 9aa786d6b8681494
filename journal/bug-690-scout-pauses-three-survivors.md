# Bug 690: three survivors refused at each overdue recovery

**Found by** two models, one that tested the core and one that checked a record of requests.

**How it showed.** In an outage that lasted until a recovery was overdue, all three survivors gave SERVFAIL for over a second, once for each of them.

**Cause.** A scout that heard only two sites stand still counted as blind, since those two might be hostile. Its warden then paused the replica, and the other survivors lacked its pledge.

**Fix.** The pause is meant for a thief at the scout's own site, and that site is one of the two faults. So of two other sites that stand still, one is sound, and the scout is not blind. A site that it hears for the first time counts as standing until the next look.

**Test.** septet: `no_replica_is_paused_for_a_scout_that_hears_the_two_other_survivors_of_an_outage`. It replaces a test that demanded the pause.

**Cost.** With three faults, a thief that hides all sound sites from the scout, while two accomplices show it old seals, is no longer paused.

**Bug 781** named other refusals of three survivors, from a reading of the journal. It is open. With this fix the same scene still had three spells of 0.5 to 0.8 s on a busy machine. An overdue recovery restarts the replica whatever the scout sees, and no other process of the site has a key to pledge with. [It was fixed later](bug-781-restart-of-a-needed-replica.md#the-fix-an-understudy).
