# Bug 758: stolen identities of long-replaced replicas can feign an outage (open)

Found by a model that compared the documents with the promises.

**How it shows.** A site that is cut off takes pledges from the replicas of the last roster that it knows. Whoever has the identity keys of two of those, and can answer at their addresses, makes it give stale answers, marked. The two may have been robbed in different periods, and replaced long ago.

**Cause.** A pledge is signed by the replica's identity alone, and nothing tells a site that is cut off that this has been replaced.

**Fixes.** None was built.

- Letting identities expire would darken every long outage. No recovery ends in one, so true survivors keep theirs for as long as it lasts.
- Each warden could vouch for its replica with the site key, which no intruder in a replica gets, over a recent nonce of the asker's. That takes a new message and a new protocol, and survivors would then need their tokens in order to serve.

**Test.** `known_bug_758_identities_of_long_replaced_replicas_feign_an_outage`.
