# Bug 2117: a mirror that had run for weeks took every seal for an old one

**Fixed.** A model that wrote none of the code found it on real processes, with a library that added 320 s to the mirror's raw clock. The fix of [bug 2063](bug-2063-mirror-whose-date-is-held-back.md) had caused it.

**How it showed.** Five minutes after its site's token had failed, the mirror refused all queries, although the cluster went on sealing.

**Cause.** A seal was aged by the clock of the leases, which no time daemon corrects. At 50 ppm that gains five minutes on the date in 70 days.

**Fix.** The mirror and its warden use the time since the boot, which is slewed together with the date.

**Cost.** A thief who sets the mirror's date can slew that clock too. With chrony's limit of 8.3%, an old seal then counts for 27 s longer.
A date that is only ever stepped back, and never slewed, still adds its steps up until the service is restarted.

**Test.** `an_uptime_that_has_gained_on_the_date_ages_no_seal`.
