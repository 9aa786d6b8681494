# Bug 761: a site that is cut off keeps its old share (open)

**Found by** a model that read the manual for limits that no list named.

**How it shows.** An attacker holds two sites until they are replaced, cuts a third off before it hears of that, and then breaks in there. It has three shares of one period, and so the key, though it never held three sites at once. This was not played on real processes.

**Cause.** A site erases a share only when it has stored a sealed version of a later period.

**Tried, and failed.** Two cures were put into [the model of the key](models-in-full.md#the-key), with four sites. Neither was built in the product.

| A site that is cut off erases its secrets | The key stays secret | f + 1 sites keep their shares |
|---|---|---|
| Never, as now | No | Yes |
| After some time (`--erasure timeout`) | No: the thief comes sooner | No |
| The same, and each resharing waits for that (`--erasure lease`) | Yes, until a site runs out of period keys | No |

So both lose the key for good in any long outage, with no attacker at all.

**No rule for a replica can do better.** Let the attacker hold sites 1 and 2, and cut site 3 off. In one case the other four go on and reshare. In the other they are destroyed at that moment, and sites 1 and 2 are honest.
Site 3 hears the same in both, and so keeps the same secrets. In the second case the three must be able to rescue the key. So in the first the thief has all that a rescue takes from the replicas.

**What is left to try.** A rescue would have to need a secret that no replica has. The warden could keep the share, and lend it to the replica under a lease for whose end each resharing waits.
After a power cut it would then have to learn from four other sites that the period has not ended, and believe neither its replica nor a stored seal. A fault in that would stop all signing, and each recovery beside a lost site would take a lease longer.
That is a new design for the warden, and was not built.

**Tests.** `limit_761_a_site_that_is_cut_off_during_a_resharing_gives_a_thief_its_old_share` opens the old share from that site's secrets, and signs with it and two stolen ones.
model: `erasing_at_a_site_that_is_cut_off_loses_the_key_and_only_a_lease_keeps_it_secret` has the table.
