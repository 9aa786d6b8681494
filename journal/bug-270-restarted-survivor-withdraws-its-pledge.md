# Bug 270: a site that was restarted in an outage withdrew its pledge for a moment

It took more than two faults, and no answer was wrong. It broke D9 of [the list of promises](../crates/check/promise-list.md), and Rule 4 of [the promise check](promise-check.md).

**How it showed.** In `septet-check run --updates 300 --guard --seed 9440422` at 0f9596c, four replicas were paused, and site 2, one of the three survivors, was restarted.
The three served again half a second later. But 5.1 s after its start site 2 stopped pledging for 0.4 s, with no fault beginning or ending, and the survivors refused four queries for settled names.

**Cause.** A replica that starts may have an old disk, so it shows its mark to its peers (`Fitness::vouch`). While fewer than five sites have answered, it pledges without the rest.
When the fifth answered, it withdrew its pledge until all seven had answered or one `exchange` had passed, so that a restored quorum would not serve on its own pledges.
It did so even if no answer spoke against its disk, and however long it had pledged already. Meanwhile the others lacked a pledge that they needed.

In that run the further answers were, by the timing, those of two paused sites' candidates, which give no pledge. A call to a paused replica is given up after 5 s, and the site's other port is then tried.
Site 2 began to vote at the very end of the 0.4 s, which is one `exchange`. The same happened when an outage ended with only some of the sites returning.

**Fix.** A replica that has pledged for 2 s, which is as long as it takes to find a site absent, goes on when the fifth answers. It stops at once if an answer shows a mark against its disk, or a version that a quorum may have forgotten.
One that has pledged for less withdraws as before, and none votes any sooner.

That keeps the protection against [a restored quorum](bug-23-restored-quorum.md) that starts site by site. If three of its sites have pledged for 2 s without a word from a sound one, they are serving already. If fewer have, the others still withdraw, and too few pledges are left.

**Tests.** `a_restart_long_before_an_outage_ends_costs_no_refusal_then`, in the simulator, was the expected failure. Four sites are paused, and two of them wake. Without the fix two survivors refused 34 queries if the third had been restarted 5 s before, and none otherwise.
`a_quorum_ends_the_pledges_of_a_replica_that_has_just_started_or_lacks_a_version` fails without the fix, and also if the withdrawal is dropped altogether.
The first case was run again once on real processes, at e6f5600, and passed.

**Cost.** None that we know of. If the fifth site answers within about 2.4 s of the restart, the survivors can still refuse for 0.4 s.

**An attempt to break it,** by reading only, found nothing. It tried a fifth answer that brings a mark or a forgotten version, one from a peer that is still loading, and a restored quorum that starts site by site. No vote comes sooner in any of them.
