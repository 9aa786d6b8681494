# Bug 123: a far site that returns refuses queries for over 5 s

**Partly fixed.** It costs time, and never a right answer. Resolvers ask the other sites meanwhile.

**How it showed.** In `world-far` of [the promise check](promise-check.md), sites 1 and 2 are down for 50 s on the map of `deploy/world.csv`, while the others hand over every 5 s.
[The documents](../docs/promises.md) count a site as correct 5 s after its start. At 53f28cc the two refused all queries for 10 s in one run, and for 13 s in another (9440020). It breaks D7 of [the list of promises](../docs/promise-list.md).

**The first cause, which is fixed.** The two did nothing for 6 s before they fetched the zone. `Follower::close_gaps` always paused for several retries first, and a retry is 542 ms on that map.
Since f6bb8ae it goes on as soon as three peers lack the steps. The fetch has since begun 0.7 s after the load, in every run.

**What is left.** The two now refuse for 3.0 to 5.2 s (9440016, 9440030). The fetch takes 1.4 s. If the fetched version's epoch has ended meanwhile, the replica needs another 2.4 to 2.8 s to get into the next one, which is about six blocks on, and has its lease 0.3 s after that.
Why those blocks take so long was not established. The logs would fit one round trip for each version.

**Test.** Only that scenario shows it.
