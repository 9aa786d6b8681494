# Bug 116: the zone went dark when no view had been finalized for minutes

**Partly fixed.** It now takes an attack of many hours or days.

**How it showed.** In the simulator, two hostile sites voted for every block and finalized none while a third site was cut off, as in [the test of that attack](unfinalized-views.md) but for longer.
After 205 s the four other sites refused every query, where three sites in reach of each other must serve signed data.

**Cause.** A pledge lists what all blocks that may be final would change, and a site with more than 512 such blocks gave none. The notarized blocks of that attack pile up without a seal.
The shorter pauses of [bug 43](bug-43-long-timeouts.md) let 512 come in three minutes. By arithmetic it took about half an hour before.

**Fix.** Thirty-two small blocks count as one. After 128 views without a finalization, all blocks are small.

**Tests.** `the_blocks_of_a_week_without_a_finalization_do_not_keep_a_site_from_pledging` fails without the fix. The scene itself takes too long for a test. It was played once with the fix, with no updates and with pauses of 10 ms, so that 3,859 views
piled up in five minutes. The sites served throughout, and all was well 1.9 s after the third site's return.

**Cost.** A site that cannot vouch goes through all those blocks many times a second, which can take half of a core. One that is far behind may rehearse more small blocks than before. The memory for that was [bug 133](bug-133-memory-of-long-chains.md).

**A second fix.** Views go on piling up by 580 a day, so that limit was reached after about two weeks, by arithmetic. Small blocks that the site has voted for now count as none. They are in its memory anyway, and the throttle bounds their rate.
`nor_do_the_blocks_of_a_month` was an expected failure before. Each pass over them takes longer as they grow.

**What is still open.** A pledge has a limit in bytes, which is reached if the small blocks change 200,000 to 400,000 facts, depending on their number. Any one finalization ends that, and so does [the switch](../docs/runbooks/last-sites.md). `known_bug_116_a_pledge_counts_however_many_small_blocks_it_lists` shows that such a pledge does not count.
