# Bug 103: an update passed an earlier one of its connection that got SERVFAIL

**How it showed.** In a review of [bug 31](bug-31-own-order.md)'s fix. Three updates of one name were sent together on one connection. The first got SERVFAIL and the second was failed behind it, but the third was passed on.
If the first was turned away at once, by a busy site or for its date, even the second was. The earlier ones then took effect last when they were sent again. That needs no hostile site.

**Cause.** Only an update that was already waiting learnt that the one before had no outcome. A site lets one wait at a time, and a guard 31. The others had been sent, but were still in a buffer or on their way.

**Fix.** On a connection, an update without an outcome keeps its names until the same bytes come again. A site cannot tell whether a later update was sent before the SERVFAIL arrived, so no timeout would be safe.
But an expired update never gets an outcome, and must not block its names for good. So a connection that has failed an update for an earlier one is closed, once all that was read is answered. The same happens beyond 1,024 kept names, which bounds the memory.
The limit on a connection's waiting updates has moved behind the sequencer, which did not learn of those that it turned away.

**Tests.** `no_update_passes_one_of_its_connection_that_has_no_outcome_and_a_new_connection_is_free`, for the server and for the guard, `an_update_without_an_outcome_keeps_its_names_until_it_comes_again`,
and a fifth update in `no_peer_is_shown_an_update_while_...`. Each failed without the fix.

**Cost.** A client that answers SERVFAIL by signing the update anew, on the same connection, gets one more SERVFAIL and must connect again. So must one that has over 1,024 names turned away as busy. Senders who ask for signed verdicts notice nothing.
