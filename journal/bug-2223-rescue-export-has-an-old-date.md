# Bug 2223: `rescue export` had the date of the survivor's own seal

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A survivor that had been down for 80 s exported the settled estate. The cluster that was founded on it executed a copy of one of the estate's updates, and a deleted name was back.

**Cause.** The export took its root, height and serial from the estate, and its date from that survivor's last seal. The fix of [bug 2094](bug-2094-restored-cluster-repeats-an-update.md) relies on the date.

**Fix.** The date is the estate's too, and its `registrars` file has the [latest date](bug-2225-backup-with-a-past-date.md).

**Test.** The dates in `the_last_survivor_gives_its_sealed_version_and_its_estate_as_backups`.
