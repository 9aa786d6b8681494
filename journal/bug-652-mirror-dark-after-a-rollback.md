# Bug 652: a mirror stayed dark after a rollback, and the status called it current

**Found by** a model that tested the mirrors.

**How it showed.** All sites were restored to before a recovery. The mirror refused all queries, with no reason in its log, and the status exited with 0.

**Cause.** It linked before the first new seal, and dropped the roster as older than its own. The replica sends a roster again only when that changes. The status went by the mirror's asks.

**Fix.** A mirror ends a link after 2 s if the replica is in force by its own roster and is not heeded. The next link has a later seal.
A mirror now sends its periodic report only while it answers queries, and the status goes by that. This needs no new message, so either end may run 0.1.0.

**What remains.** A mirror stays dark, and is reported, until the restored cluster has a seal that is later or higher than the lost one.

**Test.** `a_mirror_that_links_before_the_first_seal_after_a_rollback_is_reported_and_then_follows`.
