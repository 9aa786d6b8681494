# Bug 1163: a guard can go back behind an address that it showed as another name's glue (open)

**Found by** a model that tried to break the fix of [bug 766](bug-766-guard-goes-back.md).

**How it shows.** With more than two faults, a guard with `--serve-stale` shows a host's new address as glue of another delegation. It then shows the old one, marked, in the host's own referral.

**Cause.** `guard/marked.rs` remembers only the name in the query.

**Fix.** None was tried. It could remember and compare the name of each leaf in the proof, apart from the apex and a denial's neighbours.

**Test.** `known_bug_1163_an_address_that_was_shown_as_glue_of_another_name_does_not_go_back`.
