# Bug 2090: `follow` put the cluster back to the copy in an old state folder

**Found by** a model that wrote none of the code, in a check of the fix of bug 2035.

**How it showed.** `follow` started with a snapshot of its state folder while the primary was down. Within a second it deleted a newer name, whose owner was lost for good, and brought back one that had been taken down.

**Cause.** It sent whatever differed between its two copies. The chain had brought the cluster's copy up to date, and the later changes were its own key's, so no author protected them. The fix of bug 2035 kept a stale copy from agreeing with the cluster, and still let it be sent.

**Fix.** That fix's rule now guards the gate itself: nothing passes unless the primary was seen after the cluster's last change.

**Not chosen.** Waiting only for the process's first poll. A running `follow` that has lost its primary would still undo what a standby with the same key saves.

**Cost.** While the primary is out of reach, no further change is begun, so one that takes several updates can stay half done until it answers.

**Test.** lab: `an_old_state_folder_is_not_sent_while_the_primary_does_not_answer`.
