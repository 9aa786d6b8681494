# Bug 195: the test of a failed flush often failed on few cores

**How it showed.** On four cores, `a_replica_votes_again_after_a_failed_flush_without_a_reboot` failed in four of five runs. No flush failed for up to a minute, and then ext4 turned read-only.

**Cause.** The test was wrong. It takes the free blocks from the device with `fstrim`, which spares the 2 MB that ext4 sets aside for the small files of each core. The replica went on writing into those,
until the kernel wrote back one of ext4's own blocks, failed, and aborted its journal. This was inferred from the kernel's log and from the cure.

**Fix.** The test first has ext4 give those blocks up, by filling the file system for a moment while the replica is paused. Its assertions are the same.

**Test.** It then passed 29 runs of 29 on the same cores, with real write errors in the kernel's log.
