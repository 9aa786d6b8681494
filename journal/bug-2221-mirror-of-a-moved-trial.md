# Bug 2221: a mirror in a cluster that was moved off loopback took itself for a trial

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The cluster was founded on loopback and then moved. A mirror beside its replica denied a saved name after 18 of 20 pauses.

**Cause.** [Bug 2115](bug-2115-moved-trial.md) added one address to the test for a trial, and for a mirror that was the replica's, which is often on loopback.

**Fix.** Every address in `mirror.toml` must be on loopback, as well as all founders.

**Cost.** A trial's mirror that listens on other addresses asks its replica about each batch of queries, unless it sets `never_paused`.

**Limit.** A mirror in such a moved cluster that answers only on loopback, behind a proxy, still passes for a trial. It needs `never_paused = false`.

**Test.** New cases in `a_mirror_beside_its_replica_is_in_a_trial_only_if_all_sites_are_on_loopback`.
