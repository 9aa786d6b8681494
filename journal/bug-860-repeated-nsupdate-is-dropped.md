# Bug 860: `nsupdate` got NOERROR for an update that was not applied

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

**What remains.** A replica that has not executed the middle update cannot know of it: one that is behind, has fetched that version, or has just taken over. One that was behind, and had both updates before it executed the first, takes them for concurrent even after it has caught up. To doubt every repeat there would keep outcomes from all who resend in an outage.
A guard does not know what went past it.

**Tests.** `a_stock_client_that_repeats_an_overtaken_update_of_the_same_second_is_not_told_noerror`, `a_signed_change_that_is_undone_and_made_again_in_one_second_is_not_called_saved`, `nor_is_one_that_has_sent_both_to_other_sites`, and `known_bug_860_nor_at_a_site_that_has_not_executed_them`.
