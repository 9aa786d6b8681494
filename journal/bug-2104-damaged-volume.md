# Bug 2104: a damaged file of the archive was neither fetched again nor reported

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** One volume's file was cut short at three of four sites, as by an interrupted `cp -a`. None fetched it again, and the status was clean. When the fourth site lost its copy, the changes were gone, and `log` exited with 2.

**Cause.** A site found [the gaps in its archive](bug-h22-lost-history.md) by the files' names, and never verified its own files. The warden replaced no file.

**Fix.** A replica verifies one file every 3 s, chosen by the date so that its successor goes on from there. It treats a damaged one as a gap, and the warden replaces the file with the fetched copy.

**A wrong guess.** It seemed that a replica must never have a file replaced, or an intruder could destroy the archive, and that the warden therefore needed checksums of its own.
But an intruder can already push every file out with new ones, at the disk's speed, and then plant false ones under the true names. The warden's checksums would have kept those for good.
A replacement takes a second, which is far slower than that.

**Cost.** A read and a hash of up to 4 MiB every 3 s, on a thread of low priority. A full archive takes 17 hours.

**Tests.** `a_fetched_volume_replaces_a_file_that_is_cut_short`, and on real sites `old_changes_outlast_recoveries_and_are_read_from_the_one_site_that_has_them`. That one relied on damaged files staying, and now damages them anew before each command.
