# K10: `sync` took a stamp of a lost history for one of the present

**Found by** the author of [the counts](sync-by-counts.md), by reading.

**How it showed.** A stamp is taken while the cluster's date is ahead. The cluster goes back to older disks, and its new history passes the stamp's count. `sync` with those files then undid the new changes below that count.

**Cause.** A count names a point only within one history. Only the date protected those changes.

**Fix.** A stamp also has the start of the chain's hash, before the open volume and with it. `sync` looks for that volume in the proven chain, and for that link in the volume, and trusts the count only as far as it finds them.
Without the link it trusts the volume's start, and without the volume nothing.

One hash would be enough if the links were always there. But a site with little room keeps only their last 16 MiB, and `sync` would then change nothing with last night's stamp. The books always have the hashes between volumes.

**Cost.** `sync` reads up to 4 MiB more. If no site has those links, it also leaves alone the names of up to 32,768 changes before the stamp.
Stamps of 0.3.0 have no hash, and are judged as before. A deletion of a free name is in no link, so two histories that differ only in those still count as one.

**Test.** `a_stamp_of_a_lost_history_hides_no_change_of_the_new_one`.
