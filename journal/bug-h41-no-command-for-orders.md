# H41: after the upgrade's first step, operators could freeze a cluster and not thaw it

**Found by** a model that wrote none of the code, which followed `docs/upgrading.md` from release 0.2.0.

**How it showed.** The first step replaced everyone's `septet`. Against sites of 0.2.0 the new one could propose only `freeze`, and its error blamed `export_to`. `septet log` printed no changes, with status 0.

**Cause.** A preview has had another layout since level 9, so the client dropped every reply. The steps treated all commands alike, although guards must be upgraded before such sites and operators after them.

**Fix.** The steps have a table that says for each old release which program is upgraded when. With sites of 0.2.0, operators change last, so they have a working command whenever the cluster takes orders. With sites of 0.3.0 either command gives orders.
If `operator propose`, `log`, `show` or `undo` gets nothing usable, and f + 1 sites report too low a level, it fails and names their release.

**What lost.** The new command could read the old previews and bind orders in the old way. That is the very binding that let an old order undo a newer one, and it would be code only for old programs.

**Cost.** One more request to each site when such a command fails, or when `log` finds no change.

**Tests.** `older_sites::tests` has the rule. `experiments/upgrade/in-two-groups.py` gives orders before and after the upgrade, with the program that the table names. The script that showed the bug uses the new command against 0.2.0, which the steps no longer say: it now gets the refusal with the release's name. With the old command, as the steps have it, all five orders are carried out.
