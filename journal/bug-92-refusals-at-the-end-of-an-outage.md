# Bug 92: the survivors refused all queries for a moment when an outage ended

**How it showed.** In the simulator three sites were paused for 5 s. When they woke, the other four refused every query for up to 190 ms.

**Cause.** A site that wakes takes itself to vouch until its lease has failed to grow for a few renewals. Three such words told the survivors that they alone were behind, and such a site refuses at once, so that resolvers ask another.

**Fix.** For a second after an outage, a site that hears others vouch lets its queries wait for its own lease, as long as any query may wait.

**Test.** `the_survivors_refuse_no_query_when_an_outage_ends` has three sites killed, paused and cut off. It was seen to fail without the fix.

**Cost.** In that second, a refusal can take up to half a second longer.
