# H24: one hostile site gets a stale signature through a `fresh` guard

**Found by** a model that wrote none of the code. The guard's nearest site replayed an old version. A query for RRSIG then got the signature of a host's old address, unmarked, a second after the new one was saved.

**Cause.** Such an answer has the signature without its RRset. So the proof hides that RRset, and the digest leaves it out. Honest sites had the same digest at the new version, and so confirmed the old proof.

**Fix.** Equal digests confirm no answer to a query for RRSIG. Only versions count, as for the SOA. Every other answer reads the RRsets whose signatures it gives.

| Option | Why not |
|---|---|
| Let each digest cover the hashes of all RRsets of a leaf | It changes every digest, so guards and sites of different releases would take each other for liars |
| Let this answer read the RRset | The same for this query, and the proof would show data that the answer does not |

**Cost.** Under load, a query for RRSIG may take a guard one more round trip. A guard of 0.3.0 keeps the bug.

**Test.** client: `no_liar_gets_an_old_signature_through`.
