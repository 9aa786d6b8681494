# Bug 1541: a guard failed saved updates at handovers

The fix below did not end the bug, and its test could not show that. See [the same bytes get the same outcome](same-bytes-same-outcome.md).

A model that tested a fix of [bug 860](bug-860-repeated-nsupdate-is-dropped.md) found it before the release.

**How it showed.** With one site of four down, 16 connections changed four names through a guard. At routine recoveries, 11 saved updates got SERVFAIL after 8 s.

**Cause.** Signatures under different rosters do not add up, so the guard asks again. The sites took that for a stock client's repeat of an update that another had overtaken.

**Fix.** Once f + 1 sites have signed, an honest one has found the update not to be such a repeat. From then on the guard asks without the mark.

**Test.** `a_guard_that_asks_for_signatures_again_is_not_taken_for_a_stock_client_that_repeats`.
