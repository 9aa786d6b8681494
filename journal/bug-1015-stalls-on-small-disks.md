# Bug 1015: updates stall if every disk is too small for a recovery

**Found by** a model that tested the fixes of the warden.

**How it showed.** They stalled for 5 to 8 s again and again, in three runs of three. Before those fixes the longest stall was 2.7 s.

**Cause.** An overdue replica was suspended whenever the log had moved for 20 s, [even if its vote seemed needed](bug-69-silent-sites.md). The logs of four sites showed two ways in which that stopped the log.
Once site 1 was barred, every other site's suspension did. And each standstill restarted the 20 s of all scouts, so that three wardens then suspended their replicas within 0.2 s.

**Fix.** A scout holds its finding back while f other sites show that they are in a recovery and have no voter. Only replies and refused connections count. A thief can hide a site from the scout, but cannot feign those, so bug 69 stays fixed.

**Cost.** While f sites are barred, no further site gets a suspension or a bar for an overdue recovery. Its replica is still restarted in each period. A thief there would be a third fault (B18).

**A second fix.** At first each scout also waited for its site's lag. Scouts that were out of step by just the difference of their lags still acted together. Wardens now [take turns](bug-173-refusal-as-a-held-up-replica-restarts.md#taking-turns), which `seven_overdue_recoveries_keep_a_quorum_running_however_their_timers_fall` tests.
Beside two sites that stay down, an overdue restart still takes a needed vote for one load of the zone. That is [bug 49](bug-49-fifth-vote.md).

**Tests.** lab: `a_scout_has_no_replica_suspended_while_two_other_sites_keep_theirs_down`. septet: `scout::kept_down::tests`.

**Reproducer.** In one run of 320 s each, five updates took 5.2 to 5.7 s before the fix. After it, one took 2.3 s.
