# Bug 160: a restarted site did not vote for eight retries

**Fixed.** It cost time, and never a right answer.

**How it showed.** In the [rough seed](rough-seeds.md) 35000003034 at ff039a3, a restarted site of four did not vote for 3.3 s, and refused queries meanwhile. On the map, a site sat idle for 4.3 s ([bug 123](bug-123-far-site-returns-late.md), 9440043).

**Cause.** A replica votes only when it has every version that a peer has shown in answer to its mark. That may be later than the one which counted as having caught up. A replica that has caught up expects its versions from consensus, and asks its peers
only after every eighth retry. But one that does not vote hears of no block.

**Fix.** A replica that may not vote yet asks after each retry.

**Test.** `a_follower_that_may_not_vote_yet_asks_for_steps_after_each_retry`, in `sync/tests.rs`, failed without the fix. With the fix applied to ff039a3 the seed passes, and the site votes after 1.8 s.

**Cost.** Such a replica sends eight times as many of these small requests.

**Tried against the fix,** by reading: a source that says it lacks the steps, or hands them out one at a time. It can cause no fetch, and no longer wait than before.

**By running,** only the first seed and the three after it were played again, at 0f9596c, and they pass. No attack of its own was run.
