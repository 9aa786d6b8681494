# Bug 350: a replica that had rejoined was convicted by no mark

**Fixed.** It takes three old disks, and then another restore before their replicas have been replaced.

**How it showed.** An attack on the fix of [bug 295](bug-295-needless-rejoin.md) found it by reading, and a test of one replica shows it. The fork was not played.
A replica [rejoins](bug-24-three-old-disks.md) and votes, and its machine is then restored with its memory. A peer shows it a mark of the votes that it has now forgotten, and it goes on voting.
It also went on if a peer showed only after the rejoin a mark that would have forbidden it.

**Cause.** Its peers hold marks of the votes that it had lost before the rejoin. So that those would not convict it again, it ignored all marks.

**Fix.** It ignores only those that would not have kept it from rejoining.

**Test.** `a_replica_that_has_rejoined_is_convicted_by_a_mark_beyond_its_rejoin` was seen to fail without the fix.

**Cost.** None that we know of. As at any replica, the mark can take [half a second](bug-23-restored-quorum.md) to come.

**An attempt to break it,** by reading only, found nothing. The marks that it excuses are just those that the rejoin allows, and the replica's own later marks are of its own run, and do not count.
