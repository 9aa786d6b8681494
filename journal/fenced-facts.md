# A query waits only for a change to what its answer says

## The problem

A fence covered a whole leaf, and a query waited if it had read one. A new name changes the next hash in the leaf
before it. So a registrar could grind names that hash just after the apex, swap them 23 times a second, and keep the
apex fenced for good. Every denial shows the apex's NSEC3 record, and every referral without a DS read the apex for a TTL.
Their median went from 0.09 ms to 50 ms at 25 ms between sites. The leaf that covers the wildcard was as easy to keep hot.

## What was built

Fences, and the digests that a guard compares, name *facts* (`zone/src/fact.rs`): the records at a hash, or their absence,
and apart from them a leaf's NSEC3 record. A lookup depends on the hash that it asked for, and not on the leaf that it
landed in. An NSEC3 record counts only if the answer carries it. So the negative TTL did not have to move into the seal:
it is among the apex's records, which no registrar can change.

That frees every referral and every query without DO. It leaves the two NSEC3 records that nearly all denials carry.

| For those two records | Gives | Costs |
|---|---|---|
| Fence them, and limit how often a registrar may change them | Every record is fresh | One change holds all denials for a delay or more, so a p99 allows one in 10 s, with no burst. Honest names fall there by chance: 0.3 a second at 3,000 new names a second in a zone of 20,000, and a test that flips one name in a small zone may hit them every time. They would be refused |
| Fence them late, and acknowledge such an update later still | Every record is fresh, and nothing is refused | A second kind of fence with a clock, a flag in outcomes, three more delays for unlucky updates, and guards would still wait |
| Let their next hashes trail, like the SOA beside them | No denial waits for another name | It breaks P2: see below |
| **Fence them** | Every record is fresh, and nothing is refused | A registrar can make signed denials wait |

The first two were weighed by reasoning and not built. We built the third, reckoning that a saved name would be covered only for a moment,
and only one name in two million. **That was wrong, and the independent check failed on it within the hour.** A site that fences but cannot
publish keeps its lease, so the trail lasts as long as the fault: two honest sites and a guard denied saved names in 162 and more unmarked answers,
up to 4.2 s after their acknowledgment. A resolver that caches NSEC3 ranges (RFC 8198) would then deny them for the negative TTL. We took it back.

## What remains

An answer that carries an NSEC3 record waits while that record is fenced. A registrar with ground names could so still hold up all signed denials,
or the referrals for one unsigned delegation. [deferred-nsec3-fences.md](deferred-nsec3-fences.md) ends that at the sites.
