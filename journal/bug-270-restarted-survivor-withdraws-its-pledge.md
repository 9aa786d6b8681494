# Bug 270: a site that was restarted in an outage withdraws its pledge for a moment

**Open.** It takes more than two faults, and no answer is wrong. It breaks D9 of [the list of promises](../docs/promise-list.md), and Rule 4 of [the promise check](promise-check.md).

**How it showed.** In `septet-check run --updates 300 --guard --seed 9440422` at 0f9596c, four replicas were paused, and site 2, one of the three survivors, was restarted.
The three served again half a second later. But 5.1 s after its start site 2 stopped pledging for 0.4 s, with no fault beginning or ending, and the survivors refused four queries for settled names.

**Cause.** A replica that starts may have an old disk, so it shows its mark to its peers (`Fitness::vouch`). While fewer than five sites have answered, it pledges without the rest.
When the fifth answers, it withdraws its pledge until all seven have answered or one `exchange` has passed, so that a restored quorum does not serve on its own pledges.
It does so even if no answer speaks against its disk, and however long it has pledged already. Meanwhile the others lack a pledge that they need.

In that run the further answers were, by the timing, those of two paused sites' candidates, which give no pledge. A call to a paused replica is given up after 5 s, and the site's other port is then tried.
Site 2 began to vote at the very end of the 0.4 s, which is one `exchange`. The same happens when an outage ends with only some of the sites returning.

**Test.** `known_bug_270_a_restart_long_before_an_outage_ends_costs_no_refusal_then`, in the simulator. Four sites are paused, and two of them wake.
In eight seeds, two survivors then refused 21 to 41 queries for the DNSKEY if the third had been restarted 5 s before. Without the restart they refused none in seven seeds, and one in the eighth.

No fix was tried. One must still keep [a restored quorum](bug-23-restored-quorum.md) from serving before a slower site has convicted it.
