# Bug 233: a site that has seen a step forward end in a stall withholds its vote

**How it showed.** It came with the fix of [bug 215](bug-215-stall-before-a-cut-is-believed.md), which listed it as a cost. The clocks are stepped forward, the log stands still, and they are set right meanwhile.
Sites carry the stepped date on in their witnesses, and refuse all blocks that are not empty. If three say so, the log presumes that date and refutes it. If one or two are ahead of the rest, nothing does.
Beside two faults, updates and orders then waited until those machines were rebooted, or for up to about twenty times the step. A search showed that it needs no reboot and no liar: it is enough that some sites see the last block late, or that uptimes differ a little.

**The cause.** A site insisted on a date which it would itself have refuted, had the log presumed it.

**The fix.** A site whose own date shows no stall gives its witness up, once it has said it in one block. That gives two liars nothing, since with that site's word they could have refuted the date anyway.
It still says it once, so that three can have the date presumed and refuted for a site that was rebooted. The fix of 215 is kept, since that bug gave effect to what had expired.

**The tests.** `updates_go_on_beside_two_faults_however_few_have_seen_a_step_that_ends_in_a_stall` was seen to fail without the fix. `sites_that_know_a_step_for_what_it_was_help_a_rebooted_one_to_give_it_up` passes with and without it.
In the search, runs that ended without updates fell from 23 to 2 of 200,000 without reboots, and from 88 to 13 of 100,000 with one or two. Five of the rest were read. In all of them the log or three sites had taken the step for time, or it was within what uptimes may err by in a long stall.
Those are [bug 26](bug-26-valid-update-refused.md#what-remains) and the [cost of bug 190](bug-190-stall-given-up.md). All this plays the log's clock and the voters' rule, and not whole replicas.

**An attempt to break it,** by running a search with shorter gaps between the faults, found [bug 292](bug-292-overruled-site-misses-the-next-stall.md).

## What remains

**A site that was rebooted during the step or the stall** has no own date to go by. Unless two others have seen as late a date, it withholds its vote, and beside two faults updates wait until it is rebooted again or a site comes back.
It sees just the same if that date was true after a power cut, and the clocks were stepped back in the stall. Two of the four that deny it then lie, and the two silent sites are honest and have seen it too.
If it voted, what has expired would take effect. `known_bug_233_a_rebooted_site_that_alone_has_seen_a_step_end_in_a_stall_withholds_its_vote` shows it.
