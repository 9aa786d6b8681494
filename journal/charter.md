# Why a replica trusts the zone key

## The problem

The design has a replica that is far behind trust a recent seal. But a seal is checked with the zone key,
and that key is made after the genesis file is written. The design does not say how a site that slept
through key generation, or a clean incarnation, learns it. Its own disk is no help: that may be another
cluster's, or written by the intruder who is being thrown out. We met this when writing the load from disk.

## The options

| | Against it |
|---|---|
| An operator copies the key to each site | A step by hand, and a site that is down at the time waits for it |
| The warden remembers what its first replica said | A site that missed key generation has nothing to remember |
| Ask f + 1 peers | A new incarnation has no authenticated link yet, and an old roster no longer names its peers |
| The founding members sign it, on the log | One more block before the first signature, and 360 bytes |

## The choice

The last. After key generation each founding member logs a signed notice with the key, and 2f + 1 of them
are the *charter*, kept in the books. Nothing is signed before it is complete. With the genesis file alone,
anyone can then check a charter, so a seal, and so any chunk of any version.

f + 1 signatures would do today. It takes 2f + 1 because founding keys that are stolen one after another,
in the minutes before they are all replaced, must not add up to a charter for another key.

That was not enough: an attacker who moves reaches all seven in one refresh period. So a site pins the key
once it has learned it ([review-keys.md](review-keys.md)), and the founders sign with keys of the first key period
([period-keys.md](period-keys.md#what-else-identities-vouched-for)).

The first signing is sealed in steps too, with `whole=false`, where the design has one seal at the end. That
makes it resumable and transferable by the code that does so for every other version. Such a version is
never served, and no client accepts its seal.
