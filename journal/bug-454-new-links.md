# Bug 454: a peak that begins on new links makes updates late (open)

**Found in** the runs on [seven machines](seven-machines.md#bug-454-a-peak-that-begins-on-new-links).

**How it showed.** Between continents, the load leapt to 10,000 updates a second, and the first ones took up to 3 s.

**Cause.** TCP's windows start small.

**Fix.** The sockets between sites start with a wide receive window. With packets of 1,500 bytes, slow start remains. [The journal of the peak](the-peak.md#bug-454-new-links) has the figures, and the options that are left.

**Test.** None. The simulator has no slow start. With fixed windows of 7 KiB, a leap to that load for a second kept every update within 1.7 s. A model of slow start, from ten packets and doubling in each round trip, showed no late update either: four seeds on the map, with 400 updates of 8 kB a second for 2 s.
With a leap of 2 s and waits of up to 20 ms for a core, windows of 7 KiB took the slowest update from 1.98 s to 2.86 s. Without the waits it took 1.03 s. Such a test would show the waits, and its control would fail by chance, so none was added.
