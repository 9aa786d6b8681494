# Bug 860: `nsupdate` got NOERROR for an update that was not applied

The fix below has been replaced: see [the same bytes get the same outcome](same-bytes-same-outcome.md).

**Found by** a model that tested the clients.

**How it showed.** A loop that added and deleted one name got such a reply within 560 to 2,520 updates, with no fault.

**Cause.** The same change with the same message ID in one second has the same bytes, and got the stored outcome. Nothing tells it from a retransmission, so it must not take effect.

**Fix.** A site remembers the updates of stock clients that it receives or executes, and a guard those that it relays, for 15 s (`server/src/repeats.rs`). The repeat of a saved one gets SERVFAIL if an overlapping update with the same key and dates has come in between.
At first a site noted only what was sent to it, which did not help if the updates went to different sites.
Among executed updates, one overtakes another only if it arrived after that was executed. Otherwise a client with several under way would wait 15 s after every outage.

| Option | |
|---|---|
| Hold the reply to the second change until the next second | No twin could arise, but every such reply would take up to 1 s |
| SERVFAIL whenever the change is no longer in the zone | A client that resends several updates would never learn their outcomes |
| **SERVFAIL for 15 s** | `nsupdate` has given up by then, and a client that resends gets its outcome |

**Cost.** Such a client waits up to 15 s (D13). One that asks for signed verdicts, as `septet update` does, is not affected.

**Through guards.** A guard does not know what went past it, and the sites exempted it because it asks for signed verdicts. It now sets a bit in the header of the enclosure of each update that it relays, and the sites doubt those by what they have executed.
Five sites have released the middle update, so with two faults no three sign NOERROR. Updates that a guard signs itself, and those of the client library, are not marked.
On seven real sites with two guards, three routes that each got NOERROR now get SERVFAIL, after the guard's 8 s. Sites of 0.1.0 ignore the bit.
The cost: if a guard must ask again for a saved update [before three sites have signed](bug-1541-guard-doubts-its-own-repeat.md), and another connection has meanwhile changed that name with the same key and dates, its client gets SERVFAIL.

**What remains.** A replica that has not executed the middle update cannot know of it: one that is behind, has fetched that version, or has just taken over. One that was behind, and had both updates before it executed the first, takes them for concurrent even after it has caught up. To doubt every repeat there would keep outcomes from all who resend in an outage.
Such a site sees the same in both cases: bytes that have an outcome, or get one. It could refuse all stock clients for 15 s after each fetched version and whenever it lacks a lease. Then no site would acknowledge their updates after a restart of all, nor a replaced replica those of [bug 272](bug-272-update-open-at-a-handover.md). That was not built.

**Tests.** `nor_is_one_whose_repeat_goes_through_another_guard`, `the_sites_are_told_that_a_stock_client_has_signed_an_update`, `a_stock_client_that_repeats_an_overtaken_update_of_the_same_second_is_not_told_noerror`, `a_signed_change_that_is_undone_and_made_again_in_one_second_is_not_called_saved`, `nor_is_one_that_has_sent_both_to_other_sites`, and `known_bug_860_nor_at_a_site_that_has_not_executed_them`.
