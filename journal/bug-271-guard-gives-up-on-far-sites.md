# Bug 271: between continents, a guard gives up before the sites answer

**Open.** No answer is wrong. It breaks D31 and D37 of [the list of promises](../docs/promise-list.md).

**How it showed.** In `world-far` of [the promise check](promise-check.md), at 0f9596c with seed 9440436, a key period ended 2 s after two sites had been started again, and before they served.
The `fresh` guard refused one query and marked another, both after 1.5 s, of about 20,000 beside those faults. The five other sites refused nothing, and answered the same two within 0.75 s.
Many more of the guard's answers took 1.2 to 1.5 s in that moment. The cores were 70% busy.

**Cause.** The guard's `DEADLINE` is 1.5 s, whatever the distances. On the map of `deploy/world.csv` a site may hold a single question for 1.6 s, and in that moment the sites took up to 0.8 s.
At the end of a key period the guard must also ask again on new connections, and it asks again whenever the sites' versions differ.
Its slow answers came in waves 0.25 to 0.45 s apart, with rising serials, which fits such repeated questions. They were not traced.

**Test.** `known_bug_271_a_guard_outwaits_far_sites` has three sites hold a name for two such waits. It shows the fixed deadline, and not how often real sites reach it.

No fix was tried. The deadline could follow the cluster's delays, which the guard does not read yet. A guard that is cut off would then take longer to refuse.
