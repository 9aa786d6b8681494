# Bug 1142: a mirror with secondaries refused queries at each tick of the serial

**Found by** a model that tested large zones (promise D78).

**How it showed.** After 540,000 changes in one serial period, the mirror gave SERVFAIL for 0.7 to 0.9 s at the tick. Its site refused nothing.

**Cause.** The journal for IXFR compared and copied the whole period's leaves on the thread that asks the replica, and under the lock of the mirror's state.

**Fix.** `Journal::record` only queues the version, and a thread of its own makes the entry. Whoever reads the journal first enters what is queued, so a secondary gets what it got before.

**Test.** `recording_a_version_does_none_of_the_journals_work_and_readers_miss_nothing`.

**Cost.** A mirror with secondaries keeps each serial's version for about 50 ms longer.
