# Bug 660: an outage shortened the wait of `retire-key`

This bug is open, and has no test yet.

**Who found it.** A model that tested suspected faults.

**How it showed.** With `--ds-ttl 20s`, submitted as an outage ended, the old key left the DNSKEY set after 2 s. With a serial period, the serial can tick twice.

**Cause.** The steady time leaps only once f + 1 leaders have shown the stall. A wait that began just before is used up by the leap.

**Fixes.** A draft moves the wait's end along until all but f sites have led again. It was not tested or merged. It counts a rebooted leader that shows no stall, and misses double ticks after outages of under 30 s.
