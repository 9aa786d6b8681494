# Bug 1534: a slow witness undid `site confirm-disk`

A model that tested the fix of [bug 784](bug-784-pledges-of-a-restored-memory.md) found it before the release.

**How it showed.** The witness of one of three survivors answered once in 3 s. All three refused queries, and `site confirm-disk` helped for only 1.5 s.

**Cause.** Any answer of the witness, however late, made pledges wait for it again.

**Fix.** The administrator's word lasts until the next lease. For the rest of that outage the site lacks the protection of 784's fix.

**Test.** `that_word_outlasts_a_late_answer_of_the_witness_but_not_a_lease`.
