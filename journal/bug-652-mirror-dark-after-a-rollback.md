# Bug 652: a mirror stayed dark after a rollback, and the status called it current

**Found by** a model that tested the mirrors.

**How it showed.** All sites were restored to before a recovery. The mirror refused all queries, with no reason in its log, and the status exited with 0.

**Cause.** It linked before the first new seal, and dropped the roster as older than its own. The replica sends a roster again only when that changes. The status went by the mirror's asks.

**Fix.** A mirror ends a link after 2 s if the replica is in force by its own roster and is not heeded. The next link has a later seal.
A mirror now sends its periodic report only while it answers queries, and the status goes by that. This needs no new message, so either end may run 0.1.0.

If the lost history was dated in the future, the new seals were neither later nor higher, perhaps for hours. A roster that is over 20 s ahead of the mirror's clock now gives way to one within 10 s of it.
The cost: if a mirror's clock is set back, a thief at its site's address can pose as the incarnation that was in force at that date.

While the restored sites are too few to seal, a mirror hears just what a thief of an old identity would tell it. Only the site key tells them apart, by [signing the mirror's nonce](bug-758-old-stolen-identities.md#mirrors).
That counts only while the mirror has no link to a replica that its own roster names.

**Test.** `a_mirror_that_links_before_the_first_seal_after_a_rollback_is_reported_and_then_follows` and `a_roster_from_the_future_gives_way_to_one_that_has_just_been_sealed`.
`a_mirror_follows_restored_sites_that_are_too_few_to_seal` was an expected failure.
