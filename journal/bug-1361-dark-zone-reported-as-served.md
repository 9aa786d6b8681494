# Bug 1361: the status missed refusals by a wrong clock

**Found by** a model that tested an attempt to fix the rest of [bug 60](bug-60-expired-signatures-after-a-stop.md).

**How it showed.** During [bug 1280](bug-1280-dark-with-clocks-ahead.md), `/healthz` passed and the status said that all sites served. A site that had not led since its last reboot also went dark at a step of the clocks and a mere restart.

**Cause.** Neither report knew of the attempt's rule, which took a site's uptime only from its own blocks.

**Fix.** The attempt was undone before any release had it, so no code is left to test.
