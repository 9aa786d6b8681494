# Bug 2037: sites that are restored with their memory deny saved names while their witnesses are away

**Fixed, but for 1.5 s.** A model that wrote none of the code found it on real processes. Commit 82180db4 is worse, and goes on from the old state for good.

**How it showed.** All four sites woke from a restore with their memory. With witnesses that were unmounted for 5 s, they denied a saved name, unmarked, for those 5 s. No update was saved on the old state.

**Cause.** The sites renew each other's leases without a new vote, so no lease waited for the witness. Only the minute for which a roster is trusted ended that.

**Fix.** A machine that may be paused grants leases only for 1.5 s from when it asked for the last read of its witness that succeeded (`replica/src/vote_gate/fitness/reads.rs`). Each vote is such a read, and an idle site asks for one every 300 ms.
Time that an outside clock shows to have been lost counts too. So a restore that any clock shows ends the grants, and the witness is read before the next.

The rule binds the grantor, and not the holder. So a site whose own witness fails still answers, under the grants of five others.

| Also considered | Why not |
|---|---|
| Grant unless the warden reports a failure | It reports a volume that hangs only after 10 s, and nothing while it is paused |
| Read the witness for each ask, as for a pledge | That is exact. But a site that asks its peers would wait for their witnesses at each query, behind the flushes of votes |
| Let `site confirm-disk` stand in for the read | The first lease ends that waiver, so the site would lose the lease again |

**Cost.** A site whose witness fails is now a fault for the leases too. With three such sites, or one beside two that are down, [an outage](../docs/serving.md#outages) begins after 1.5 s, and not after a minute. A busy site makes no further read, and no query waits for one.

**Tests.** `sites_restored_with_their_memory_deny_no_saved_name_while_their_witnesses_are_away` on real processes, which had expected the denial. The finder's script shows denials at all four sites without the fix, and none with it, also with reads that fail and with helpers that have died.

## What remains

If the uptime is restored too and the site has no outside clock, nothing shows the restore but the witness. One that works is read within 100 ms, and one that fails just then ends the grants within 1.5 s. Only a read for each query would close that
(`known_bug_2037_a_restore_that_no_clock_shows_ends_the_grants_at_once`). No test restores a real kernel.
