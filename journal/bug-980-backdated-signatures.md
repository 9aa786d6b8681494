# Bug 980: an expired update can undo one that was signed just after its expiry (open)

**Found by** a model that tested the fixes of keys and orders.

**How it showed.** All clocks stepped 150 s ahead and back. An update that had expired meanwhile replaced the one that was signed in its place.

**Cause.** The floor of bug 396 rises to a saved update's inception, and clients date that back: `septet update` by 60 s, `nsupdate` by 300 s.

**Fix.** None yet. A SIG(0) does not say when it was made, so the floor can rise further only if the client signs that too.

**Test.** `known_bug_980_nor_after_one_whose_signature_is_dated_back`.
