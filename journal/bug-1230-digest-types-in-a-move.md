# Bug 1230: a move made the zone bogus if the DS records differed in their digests

**Found by** a model that followed the runbook beside Knot, with warm resolvers.

**How it showed.** The parent had a SHA-1 digest of the old signer's key. Once the cluster's DS was added, BIND, PowerDNS Recursor and Knot Resolver failed every name.
With Knot's SHA-384 digest at the parent, Unbound with `harden-algo-downgrade` found the cluster bogus.

**Cause.** Validators ignore weaker digests beside stronger ones, and the runbook did not say so.

**Fix.** The runbook first makes SHA-256 the only digest. No code has changed, since the operators make this change at the parent, which the cluster cannot see.

**Test.** None of its own. The tests of a move use only SHA-256, and the first case passes in both directions with that.
