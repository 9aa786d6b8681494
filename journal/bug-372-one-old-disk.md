# Bug 372: one old disk and two sites that had been down denied a saved update

**How it showed.** Two sites were down while five saved updates. All lost power, one of the five was restored from a copy, and it came back first together with the two.
The three pledged to each other, denied a saved name, and showed a lower serial.

**Cause.** Three pledges are enough because one of any three sites has voted for each saved update. That site had forgotten its vote, and only the sites that were down knew.

**Fix.** A pledge says whether its giver's disk is confirmed, and an outage must hold without any one pledge that is not (`outage/quota.rs`). That comes to three confirmed pledges, or any four, for each fact and for the serial.
A disk is confirmed by a lease, by [the site's witness](witness.md), or by `septet site confirm-disk`. The administrator's word is kept only in the witness, since a note on the site's disk would be in the next snapshot.

Always asking for four pledges would be simpler, and would end the promise that three survivors serve. Asking for four after every start of a replica would darken three survivors at their next overdue recovery, which restarts them.

Two first versions failed. The replica looked for its lease only every 100 ms, and missed one that a failing disk ended sooner, so two survivors of four stayed dark.
And the fourth pledge had to be of a site that had not lost votes, which left three rebooted sites dark beside four restored ones that had caught up.

**Tests.** `one_old_disk_makes_no_wrong_answer_whichever_sites_are_down` puts all 4,096 states of the other six sites through the real count.
`one_old_disk_makes_no_wrong_answer_and_three_sound_ones_serve` plays the scene in the simulator, with and without witnesses, and `survivors_without_a_witness_serve_after_the_command_that_status_names` runs the command. The first two fail without the rule.

**Cost.** Three survivors without witnesses on disk refuse after one of them reboots. Beside two liars that doubt everything, three honest sites of which one is unconfirmed refuse too.
Two old disks without witnesses can still make a wrong answer, and so can one that went back by less than its witness trails.
