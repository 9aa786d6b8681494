# Bug 123: a far site that returns refuses queries for over 5 s

**Partly fixed.** It costs time, and never a right answer. Resolvers ask the other sites meanwhile.

**How it showed.** In `world-far` of [the promise check](promise-check.md), sites 1 and 2 are down for 50 s on the map of `deploy/world.csv`, while the others hand over every 5 s.
[The documents](the-check-in-full.md) count a site as correct 5 s after its start. At 53f28cc the two refused all queries for 10 s in one run, and for 13 s in another (9440020). It breaks D7 of [the list of promises](../crates/check/promise-list.md).

**The first cause, which is fixed.** The two did nothing for 6 s before they fetched the zone. `Follower::close_gaps` always paused for several retries first, and a retry is 542 ms on that map.
Since f6bb8ae it goes on as soon as three peers lack the steps. The fetch has since begun 0.7 s after the load, in every run.

**The second cause.** The two then refused for 3.0 to 5.2 s (9440016, 9440030). The fetch takes 1.4 s. If the fetched version's epoch has ended meanwhile, the replica needs another 2.4 to 2.8 s to get into the next one, which is about six blocks on, and has its lease 0.3 s after that.
After the fetch the replica counted as having caught up, and so asked its peers for steps only after every eighth retry. In its old epoch it heard of no block. In another run (9440043) it did not even vote, which is [bug 160](bug-160-vote-waits-for-a-poll.md).

**Its fix.** A replica asks every peer for the next steps as soon as it has fetched a version. That costs one more connection to each.

**Test.** `a_follower_asks_at_once_for_the_steps_after_a_version_that_it_has_fetched`, in `sync/tests.rs`, failed without that fix. Only the scenarios show the whole time. At 4480db3 the returning sites refused for 3.0 s at most, in `world-far` and `world` (9440055, 9440056).

**What is left.** In `large` (9440042), before that fix, a site with an old disk and 200,000 delegations refused for 5.1 s after its cut had ended. It had to fetch the zone and then go through a whole recovery. That scenario was not run again.

`a_far_site_with_an_old_disk_refuses_nothing_from_5_s_after_its_start` showed the recovery's part in the simulator, on the map and amid handovers, while leaders took turns. In three of six seeds a query was refused 7 to 8 s after the start.
In the one whose log was read, the old replica had just ended, and its successor was not yet in reach of the others. With sound disks no query was refused after 2 s, in three seeds. The zone is small there, so the test does not show a long fetch.

With [the stable leader](stable-leader.md), the same scene refuses nothing after 2.1 to 3.4 s in seven seeds with an old disk, so it is now a plain test. We did not find out which change ended the late refusals. The long fetch remains, and has no test.
