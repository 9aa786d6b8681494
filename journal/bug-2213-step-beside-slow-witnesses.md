# Bug 2213: a timekeeper's step gets queries refused beside slow witnesses

**Open.** A model that wrote none of the code found it on real processes. The fix of [bug 2037](bug-2037-restored-memory-beside-a-failing-witness.md) causes it.

**How it shows.** All sites share a timekeeper, and their witnesses take 450 ms to flush. After each step forward of 5 s, the queries of up to 0.5 s are refused. With flushes of 200 ms none is.

**Cause.** A step forward looks just like a restore of the machine's memory. So no site grants a lease until it has read its witness again, and that outlasts the time for which a query may wait.

**Why it stays.** Granting during that read would bring back the wrong answers of bug 2037, which are worse. A read that does not wait for the witness's flush could shorten it, and has not been tried. No test shows it.
