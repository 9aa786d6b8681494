# Bug 190: sites gave a stall up before the others could show it

**How it showed.** In a test of the log's clock, written to break the fixes of bugs [100](bug-100-steps-beside-stalls.md) and [158](bug-158-benched-sites-cannot-refute.md). The log stands still for an hour, and the clocks are stepped back by as much.
One honest site is rebooted and two are benched. The other two show the stall, and after their second turns they vote for any block. With the rebooted site and two liars that is a quorum, and what has expired takes effect.

**The cause.** A site insisted on a stall for one more turn of its own, whether or not the others had had theirs.

**The fix.** It insists until the log has learnt of the stall, or has finalized a block that is not empty and that the site had to refuse. Five sites have then voted without it, and its refusal protects nothing.
The log has learnt of a stall when it lacks no more than the 32nd by which two uptimes may differ. Without that allowance, the simulator's seed 26000000000 showed the fastest site holding an order up beside a liar.

**The tests.** `sites_insist_on_a_stall_for_as_long_as_the_others_take_to_show_it` was seen to fail without the fix.
`a_site_whose_uptime_has_leapt_gets_its_vote_back_when_the_log_goes_on_without_it` and `no_site_insists_on_as_much_of_a_stall_as_uptimes_may_differ_by` have the other side. They play the log's clock and the voters' rule, and not whole replicas.

**The cost.** If fewer than three leaders can show such a stall, and no quorum is left without those that know of it, updates and orders wait until the clocks are set right.
If the clocks are right, because the log's date was ahead or an uptime has leapt, the machines that refuse must be rebooted, or the sites that are down brought back. The [runbook](../docs/runbooks/wrong-date.md) says so.
