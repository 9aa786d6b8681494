# Bug 114: a hostile site could take the transfer ports from a site behind a gateway

**Fixed.** The first fix of [bug 53](bug-53-addresses.md) caused it.

**How it showed.** In a unit test, a hostile site named an honest site's gateway as its own, and filled its own places at a transfer port. The honest site was then turned away.
It could not have caught up. Nor could it have had a pledge, so it would have taken all honest sites for absent, and two hostile sites could have feigned an outage to it. That last step was reasoned and not played.

**Cause.** A gateway's calls used the share of the first site that named it, and nothing shows whose gateway an address is. A stranger could also waste each turn for a call back, by claiming just before its connection ran out of time.
And the second of two claims at once was answered before the call had ended.

**Fix.** A named address has a share of its own, which no call from elsewhere can use. Each port has one name at a time, for 20 s, so a site cannot gain share after share. A call back has its own time limit, and a second claim waits for it.

**Tests.** These are in `sync/server/tests.rs`, and each failed before the fix: `a_hostile_site_that_names_anothers_gateway_cannot_take_its_places`, `a_site_that_names_ever_new_addresses_gets_no_more_shares`,
`a_stranger_that_claims_at_its_last_moment_wastes_no_call` and `two_claims_at_once_are_both_answered_only_when_the_address_counts`.

**Cost.** A hostile site with two more addresses has three rations at each transfer port in place of one. Sites behind one gateway share one ration. If a gateway's address changes, its site waits up to 20 s.
