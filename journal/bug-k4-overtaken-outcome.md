# Bug K4: `nsupdate` was told an outcome that another program had overtaken

**Found by** a model that wrote none of the code. It is the rest of [bug 860](same-bytes-same-outcome.md).

**How it showed.** `nsupdate` adds a name, `septet update` deletes it, and the same bytes come again, as they do if a second run falls into the same second and draws the same ID. They got NOERROR, and the name stayed deleted.
On real processes that happened by all six routes that were tried: one site, two sites, and one or two guards with SIG(0) or TSIG. A stored refusal could be just as stale.

**Cause.** Only the same key's `nsupdate` is made to wait after it has undone a change. Nothing tells a second run from a retransmission.

**Fix.** SERVFAIL is true of both. Each replica watches the names of such an update for a second after its outcome, by its own clock or the blocks' dates. If a saved change or any order touches them, the outcome is *overtaken*, and whoever asks in the next 15 s gets SERVFAIL. Whoever had asked before is told the outcome. No reply waits longer than before.

A site that is asked for a signature still gives the outcome, and signs that it is overtaken. That alone would bring [bug 1541](bug-1541-guard-doubts-its-own-repeat.md) back, since a guard's first request can reach far sites late. So a guard believes any one site that finds the outcome new.
If the guard has itself told that outcome before, it takes f + 1, so that hostile sites can neither hide a repeat nor feign one. It also asks the sites again for a TSIG message that it used to answer from memory.

| Option | Why not |
|---|---|
| Delay every NOERROR | One update a second for every script |
| Delay the execution of the undoing | It is complete. But that update, which may be another registrar's, would take over 2 s between continents |
| Plan the bytes again, and see whether their change is still in the zone | It needs no table, and would cover a site that has fetched. But anyone with a copy could have a site plan it again and again, and a resend after any later change would never get its outcome |

**Cost.** A true retransmission also gets SERVFAIL if its names changed within a second. While any such update is under a second old, a replica reads the names of all saved updates once more.

**Tests.** replica: `a_change_that_another_program_has_undone_is_not_repeated_in_vain` replaces the expected failure. That demanded a wait, and this demands that the copy gets no NOERROR. client: `bytes_that_come_again_are_not_told_an_outcome_that_is_overtaken`.

## What remains

A site knows only of blocks that it has executed. One that has just started or fetched, or lags without a lease, still gives the stored outcome: `known_bug_860_a_site_that_has_fetched_the_undoing_knows_of_it_too`. To doubt every outcome there would fail the updates that are open at a handover.
A guard that has not told the first outcome believes one such site, or a hostile one. A second run that is over 15 s on its way also passes.
