# Bug 245: updates wait for the backlog of a site with a slow disk

**Fixed.** It cost time, and never a right answer.

**How it showed.** It was looked for beside [bug 171](bug-171-slow-disk-refuses-everything.md). In the simulator a site had flushes of 50 to 100 ms for half a minute, and then two others died. No update was saved in the next 20 s.

**Cause.** The site's ordering engine flushes once for each certificate, in the order of its mailbox, which held 1,024. It had to work off views that were long over before it could cast the fifth vote.

**Fix.** The mailbox holds eight. Simplex keeps what does not fit in a queue from which a later finalization drops all that it covers. Updates then went on after 1.1 to 3.0 s, in three seeds. With 32 it was 6.2 s.

**Cost.** None is known. The peers' requests for certificates have a queue of their own, whose size this does not set.

**Test.** `a_site_with_a_slow_disk_has_no_long_backlog_of_views_when_its_vote_is_needed` failed with the old size.

**Attempts to break it,** by a reviewer who did not write it. The runs were on real processes, with a light load on three busy cores.

- Run: the promise check's `slow-votes` (seed 9440602). The slow site refused no query, and when two others died the slowest update took 1.4 s.
- Run: `slow-votes-hostile` (9440605 and 9440606), with two flooders. Nothing hung. The slowest updates took 4.7 and 2.4 s, and 0.8 s without the slow disk. The 2 s are not promised with slow disks, so `check-all` does not judge them there.
- Read: the four mailboxes that have this size. No sender waits for room, so they cannot deadlock. They drop only duplicates, and what a later finalization or view has made useless. A peer's certificate enters only after it is verified.
