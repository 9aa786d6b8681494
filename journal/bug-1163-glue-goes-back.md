# Bug 1163: a guard went back behind an address that it had shown as another name's glue

**Found by** a model that tried to break the fix of [bug 766](bug-766-guard-goes-back.md).

**How it showed.** With more than two faults, a guard with `--serve-stale` showed a host's new address as glue of another delegation. It then showed the old one, marked, in the host's own referral.

**Cause.** `guard/marked.rs` remembered only the name in the query, and a hash of the whole answer.

**Fix.** It remembers what the answer says of each name that it read: that it is absent, or its records, and that its ancestors are no cuts. An earlier version answers only if it agrees on every name that it reads.
Remembering the hosts' names beside whole answers would have refused all referrals that share an unchanged host.

**Cost** (D55). Referrals with a changed host's glue are refused too, and all denials if the apex has changed. A host counts towards the 200,000 names that are remembered.
In return, other questions about an unchanged name are now answered.

**Tests.** `an_address_that_was_shown_as_glue_of_another_name_does_not_go_back` was the expected failure. `an_earlier_version_answers_only_what_agrees_with_the_glue_that_was_shown` has a third referral, and a host whose ancestor is absent or a cut.
