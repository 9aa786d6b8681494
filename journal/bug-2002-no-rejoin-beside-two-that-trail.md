# Bug 2002: three emptied sites never rejoin beside two that were behind

A model that wrote none of the code found it on real processes. Commit 82180db4 has it too.

**How it showed.** Two sites were cut off for 5 s, and three others then returned with an empty `data/`. All seven ran, and no update was saved in 40 s, in three runs of three. Without the cut, they rejoined in 8 s.

**Cause,** by reading. An engine leaps over more than eight views only if three voters have sent certificates that far (`consensus/horizon.rs`). The emptied sites run no engine, so only two do.
The two that were behind stay in their old view, and a rejoin needs all four sound sites to name one view.

**Fix.** An engine that has been kept from a leap for 3 s asks the other sites where they stand. If three say that they have lost their votes, it leaps on any voter's word.
The rule against leaps guards a quorum from a history that a rollback has lost. With three lost sites no quorum is left, and a rejoin needs all the others in one view anyway.

We first meant to let a fetched seal bear a certificate out. But a seal names no view, and the peers repeat only their newest certificate, which may be many views later.

**Cost.** Such a rejoin takes at least 3 s longer than one without stragglers.

**Test.** `three_emptied_sites_rejoin_beside_two_that_were_cut_off`, in the simulator, was the expected failure. The script on real processes passes too.
