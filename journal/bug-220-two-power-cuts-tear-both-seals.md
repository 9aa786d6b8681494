# Bug 220: two power cuts in a row could tear both seals of a folder

**How it showed.** In a unit test of a suspicion about [the fix of bug 94](bug-94-cold-candidate-erases-a-history.md). A seal takes two sectors. With the first sector of a new seal and the second of an old one in one file,
the next start wrote over the other file. A second cut during that write would leave the warden no seal to protect the folder with. No power was cut for real.

**Cause.** The replica spared the file that claimed the greater height, and did not verify it.

**Fix.** It verifies both. It also flushes them first, since a killed process may have left the newer one only in memory. That part has no test.

**Test.** replica: `no_write_touches_the_only_seal_that_a_power_cut_has_left_whole`, which was seen to fail without the fix.

**Cost.** Two flushes and two verifications at a replica's start.

**Tried against the fix, by running.** On real processes, one seal of a stopped site was damaged in eight ways: mixed from two seals, empty, cut short, zeroed, too long, and with a false length. Each time the site started, served and replaced it.
By reading, a seal whose flush or read fails at the start counts as torn, and is written first, which spares the other. No power was cut for real.
