# Bug 245: updates wait for the backlog of a site with a slow disk

**Fixed.** It cost time, and never a right answer.

**How it showed.** It was looked for beside [bug 171](bug-171-slow-disk-refuses-everything.md). In the simulator a site had flushes of 50 to 100 ms for half a minute, and then two others died. No update was saved in the next 20 s.

**Cause.** The site's ordering engine flushes once for each certificate, in the order of its mailbox, which held 1,024. It had to work off views that were long over before it could cast the fifth vote.

**Fix.** The mailbox holds eight. Simplex keeps what does not fit in a queue from which a later finalization drops all that it covers. Updates then went on after 1.1 to 3.0 s, in three seeds. With 32 it was 6.2 s.

**Cost.** The same setting bounds the peers' requests for certificates that wait at a site. One that finds no room is asked again.

**Test.** `a_site_with_a_slow_disk_has_no_long_backlog_of_views_when_its_vote_is_needed` failed with the old size. The scene was not played on real processes.
