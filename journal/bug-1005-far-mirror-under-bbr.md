# Bug 1005: under BBR, a far mirror refused queries

**Found by** a model that tested the fix of [bug 685](bug-685-far-mirror.md).

**How it showed.** A mirror at 300 ms, with no loss and no updates, refused 4 to 8% of 90 queries a second, for 0.8 s about every 10 s. The status exited with 0. With CUBIC it refused none of 8,170, in three paired runs.

**Cause.** A mirror gave a query, and its replica's silence, the site's 500 ms whatever its own distance. At 300 ms, one stall of a round trip exceeds that.
BBR probably causes one when it cuts its window to four packets to measure the route. No packets were captured.

**Fix.** A mirror measures its shortest round trip, and allows three of them and 100 ms, up to 1.5 s. That covers a stall in each direction.
Keeping only three asks under way was rejected. Every query would wait longer, and the replica's versions would still fill the window.

**Cost** (D78). Beyond a round trip of 133 ms, a mirror that has lost its replica holds queries for over 500 ms before it refuses.

**Test.** `a_far_mirror_refuses_no_query_while_its_link_stalls_for_a_round_trip`.
