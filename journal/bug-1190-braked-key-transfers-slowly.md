# Bug 1190: a key whose brake was used up made one transfer in each round

**Found by** a model that tested the fixes.

**How it showed.** 60 transfers, or changes of name servers, took over 8 s in place of under one.

**Cause.** The fix of 31 orders updates that the brake may refuse. It took every added TXT for a hold, and every deleted NS for the last.

**Fix.** A transfer claims nothing, nor does a deletion after which an NS that the update has added is left.

**Test.** `a_transfer_and_a_change_of_name_servers_claim_nothing_of_the_brake`.
