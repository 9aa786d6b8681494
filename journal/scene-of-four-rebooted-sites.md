# The gap in the scene `sync` with seed 7

**How it showed.** No site answered for 8 to 9 s, while three sites were off and two others had just been switched on.

**Cause.** The scene was out of date. It expected four sites to serve, though two of them had rebooted without a witness. An outage now takes [three confirmed disks](../docs/serving.md#outages), so the sites were right to refuse.

**Fix.** The scene follows [the runbook](../docs/runbooks/last-sites.md#three-sites-refuse-after-a-reboot), and confirms those two disks. It then demands answers of three sites too, which it had excused. Its limit of 3 s is the same.
