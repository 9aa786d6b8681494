# Bug 2104: a damaged file of the archive is neither fetched again nor reported

**Found by** a model that wrote none of the code, on real processes. It is open.

**How it showed.** One volume's file was cut short at three of four sites, as by an interrupted `cp -a`. None fetched it again, and the status was clean. When the fourth site lost its copy, the changes were gone, and `log` exited with 2.

**Cause.** A site finds [the gaps in its archive](bug-h22-lost-history.md) by the files' names, and never verifies its own files. The warden replaces no file.

**Why it is open.** No fix has been tried. Only the replica can verify a volume, and the warden must not let a replica replace one, or an intruder could destroy the archive. A fix needs a warden that can tell a damaged file itself, as by a checksum of its own, and a slow pass over up to 96 GiB.

**Test.** `known_bug_2104_a_file_that_is_cut_short_keeps_the_whole_volume_out` shows the warden's part.
