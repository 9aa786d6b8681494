# Bug 271: between continents, a guard gave up before the sites answered

**Fixed.** No answer was wrong. It broke D31 and D37 of [the list of promises](../crates/check/promise-list.md).

**How it showed.** In `world-far` of [the promise check](promise-check.md), at 0f9596c with seed 9440436, a key period ended 2 s after two sites had been started again, and before they served.
The `fresh` guard refused one query and marked another, both after 1.5 s, of about 20,000 beside those faults. The five other sites refused nothing, and answered the same two within 0.75 s.
Many more of the guard's answers took 1.2 to 1.5 s in that moment. The cores were 70% busy.

**Cause.** The guard's `DEADLINE` was 1.5 s, whatever the distances. On the map of `deploy/world.csv` a site may hold a single question for 1.6 s, and in that moment the sites took up to 0.8 s.
At the end of a key period the guard must also ask again on new connections, and it asks again whenever the sites' versions differ.
Its slow answers came in waves 0.25 to 0.45 s apart, with rising serials, which fits such repeated questions. They were not traced.

**Fix.** `cluster.json` says how long a site may hold a query, in the new field `query_wait_ms`. While f+1 sites may yet vouch, a guard waits for three times that, and for 5 s at most.
With the default settings that is 1.5 s, as before. A guard with too few sites in reach gives up after 1.5 s at any distance. `--max-age` counts from when a query came, so a longer wait makes no answer older.

**Test.** `a_guard_outwaits_far_sites` has three sites hold a name for two of the map's waits. It was the expected failure, and only its cluster file has changed.
`a_guard_that_is_cut_off_from_far_sites_waits_no_longer` fails if the wait is extended without the condition.
The run of `world-far` was not repeated: it needs ten cores, and showed the bug in two queries of 20,000. So the fix is shown for the deadline, and not for that run.

**Cost.** On the map, a query that three sites in reach keep refusing gets SERVFAIL after 4.8 s, where D31 says 1.5 s, and takes the guard's memory for as long.
The field is optional, and `format` stays 1. A cluster file that was written without it must be written again to get the fix.

**Tried against the fix,** by reading. Two hostile sites that keep stalling are too few to extend the wait without an honest one. Nothing but the deadline has changed, so what an answer needs is the same.

**A second attack,** by someone who did not write the fix.

- By running: two sites that stall beside one honest site prolong the wait, which is now [bug 340](bug-340-far-guard-waits-longer.md). Beside three or four survivors of an outage they do not.
- By running, on real processes: with `query_wait_ms` null, 0, 1, 1612, 2^63 and 2^64 - 1, a guard answered with seven, four and three sites, and gave SERVFAIL after 1.5 s with two. 2^64, -1, 1.5 and a string get an error that names the file.
- By reading: the floor for `--max-age` is fixed when the query comes, and keys are checked against the newest roster in each round. So the age at the reply can grow by the longer wait, but not the age at the query.
- By reading: only `up` and `cluster-file` write the file, both with the value from the genesis. Rescues and orders do not compare it. A guard that keeps its file across a rescue keeps the old wait, which costs only time.
