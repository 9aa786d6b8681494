# Bug 2002: three emptied sites never rejoin beside two that were behind

**Open.** A model that wrote none of the code found it on real processes. Commit 82180db4 has it too.

**How it showed.** Two sites were cut off for 5 s, and three others then returned with an empty `data/`. All seven ran, and no update was saved in 40 s, in three runs of three. Without the cut, they rejoined in 8 s.

**Cause,** by reading. An engine leaps over more than eight views only if three voters have sent certificates that far (`consensus/horizon.rs`). The emptied sites run no engine, so only two do.
The two that were behind stay in their old view, and a rejoin needs all four sound sites to name one view.

**Remedy.** A restart of those two cured it in three runs of three, since an engine starts from the newest finalization. [The runbook](../docs/runbooks/unfit-sites.md) now has that step before the rescue.

**Fix to try.** Let an engine leap to a certificate that a seal which it has fetched and verified bears out.

**Test.** `known_bug_2002_three_emptied_sites_rejoin_beside_two_that_were_cut_off`, in the simulator.
