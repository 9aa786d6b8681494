# Bug 125: between continents, a handover just after a cut took updates to 2.8 s

**It no longer shows in the simulator. Real processes that lack cores are still late.** It costs time, and never a right answer.

**How it showed.** In `world` of [the promise check](promise-check.md), at 55a8385 with seed 9440043, sites 3 and 4 were cut off for 20 s on the map of `deploy/world.csv`. Site 7's resharing began 0.4 s before the cut ended, and its new epoch 1.7 s after.
About 250 updates that were sent in the second before that epoch were saved together, after up to 2.8 s. The five other sites were in reach throughout, no packet was lost, and the cores were 60% busy. It breaks B12 and B13 of [the list of promises](../crates/check/promise-list.md).

**Cause.** It was not established. The new epoch needed about 2 s for its first saved version. The two returning sites were heard again from 0.3 s after the cut, but were behind for 2 s more, so they may have been waited for as signers.

**Runs.** Two runs have shown it. In the second, at e660ed6 with seed 9440315, site 7 handed over 1.3 s after the cut, and ten updates took up to 2.03 s. In the one between them, after the fix of [bug 160](bug-160-vote-waits-for-a-poll.md), no update was late at that point (9440056).

At first the simulator did not show it. There the same two sites were cut off for 20 s on the map, and site 7's recovery was asked for up to 4 s before the cut ended. In 30 seeds no update waited for over 1 s.
Those runs had the fix of bug 160, but only a few updates a second, from clients near every site, and computing is free in them.
Six more runs had 300 updates a second from beside site 2, with the recovery asked for 0.1 to 2.1 s before the cut ended. No update took over 1.35 s.

Nine more runs on the map had 30 to 300 updates a second, and links that carried only 16 KiB in each delay to the returning sites. In eight of them two other sites had been benched before, as in `world`, so that the returning ones still led.
The slowest update took 1.73 s, when the epoch began 0.4 s after the cut had ended, and at most 1.45 s otherwise. So the moment matters, but none broke the bound.
By reading, a new epoch's timer knows of no site that is behind, so it waits for such a leader in full once that is heard again. That is a suspect, and no more.

**Test.** `known_bug_125_a_handover_as_two_far_sites_return_keeps_no_update_beyond_two_seconds` plays the faults of `world` in the simulator: sites 1 and 2 are down and lose their turns, sites 3 and 4 are cut off, and site 7 hands over as they return.
The returning sites' flushes take 75 to 150 ms. That stands for their catching up, which costs no time there, and it is an assumption about the real runs.
In 48 runs with flushes of up to 100 to 300 ms, a quarter of them on slower links too, 14 had a late update, and the slowest took 2.26 s. With quick flushes none took over 1.34 s, and the test has that as its control.

One of three runs with slow flushes and no handover was late too, at 2.09 s. So the handover is not needed, and the likely cause is that of [bug 54](bug-54-two-faults-far-apart.md): on the map, two leaders that are heard but slow cost more than the 2 s leave.

**Since then** [leaders that vote late](ordinary-faults.md#leaders-that-vote-late) are passed over, and a view takes fewer flushes. With both, none of the test's 30 seeds had a late update. The two were not tried apart.
Thirty seeds take a quarter of an hour, so the test, which has lost its `known_bug_125_`, plays six.

**With cores of their own** real processes [were on time](the-peak.md#ordinary-faults). So what is left is a matter of sizing.
`known_bug_125_far_sites_return_in_time_without_spare_cores` stands for it by pausing the sites in turn. It does not model the work of catching up.
