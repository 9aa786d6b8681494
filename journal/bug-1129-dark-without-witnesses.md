# Bug 1129: all sites run and refuse after a reboot without most witnesses (no fix)

**Found by** a model that followed the runbooks.

**How it showed.** All four sites restarted with sound disks, and three witness volumes stayed away. No site answered, though the manual said that a site answers without that volume, and that a quorum confirm each other.

**Cause.** Sites confirm each other's disks by a lease. No lease comes without a new block, and no vote leaves a site before its witness has it.

**Why it stays.** A quorum's pledges could confirm the disks. But these sites look just like a restored quorum whose witnesses are mounted late, which would then deny saved names (promise D59).
Even all seven pledges show nothing, since the two sites with witnesses may have missed the updates. So they refuse. The manual now says so, and the status already advised `septet site confirm-disk`. It takes more failed volumes than the cluster tolerates faults.

**Test.** `known_bug_1129_sites_answer_after_a_reboot_without_five_witnesses`.
