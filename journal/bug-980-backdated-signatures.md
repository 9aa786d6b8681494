# Bug 980: an expired update undid one that was signed just after its expiry

**Found by** a model that tested the fixes of keys and orders.

**How it showed.** All clocks stepped 150 s ahead and back. An update that had expired meanwhile replaced the one that was signed in its place.

**Cause.** The floor of bug 396 rose to a saved update's inception, and clients date that back: `septet update` by 60 s, `nsupdate` by 300 s.

**Fix.** At level 8 the floor rises to the time at which the saved update was signed. `septet update` and the client library say that time, as the seconds since the inception, in the SIG(0)'s original TTL.
RFC 2931 gives that field no meaning, and release 0.1.0 ignores it. For other updates it is the date at which the log saves them, but at most 300 s after the inception.

| Option | Why not |
|---|---|
| The middle of the validity | Right for `nsupdate`. For other clients it lies in the future, and voids valid updates |
| The log's date, without a limit | One long-lived update in a step of the sites' clocks would shut out a registrar whose clock is right |
| The log's date for all clients | It helps nothing while the sites' clocks are behind |

A guard does not use the field for an update with TSIG, since a guard of 0.1.0 must make the same bytes of the same message.

**Bugs 27, 100 and 410** leave the sites' date behind with nothing to show it, so an expired update can still take effect there. But it cannot undo one that says that it was signed after the expiry, since only the registrar's own clock is compared.

**Tests.** `nor_after_one_whose_signature_is_dated_back` and `nor_at_sites_whose_clocks_are_behind_if_the_later_one_says_when_it_was_signed`. Both were seen to fail without the fix.

**Cost.** A registrar that saves an update under a step forward which it shares gets SERVFAIL for longer afterwards, by as much as it dates its signatures back (B11).
