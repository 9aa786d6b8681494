# H38: a mirror was dark after its site had moved, and no alert fired

**Found by** a model that wrote none of the code, which replaced a site by the runbook, beside Prometheus.

**How it showed.** The site's mirror answered SERVFAIL from the handover on. The status warned, and no alert was even pending.

**Cause.** The runbook had no step for mirrors, which know their replica by its address. No rule in `alerts.yml` read a mirror's state.

**Fix.** The runbook has the step, also for secondaries. Each site counts its silent mirrors in `septet_mirrors_silent`, and `SeptetMirrorSilent` reads that, so it needs no job for the mirrors.
The same gap hid a guard that was down and a disk that was nearly full. `SeptetGuardDown` and `SeptetDiskNearlyFull` cover those, and the packaged guard now serves its metrics. It does so on its own address, since CoreDNS takes port 9153 on 127.0.0.1.
Each new rule looks back two minutes and waits four. So a fault that comes and goes keeps its alert, and a single restart raises none.

**What lost.** A mirror could follow the roster to the new address. But it often reaches its replica on a private network, which the roster does not know.

**Cost.** One `statvfs` for each status. The mirror is still dark from the handover until its restart.

**Tests.** The last scene of `deploy/alerts.test.yml`, and `dead_secondaries_timekeepers_and_mirrors_show_also_after_a_recovery`.
