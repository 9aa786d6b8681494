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
| Fence them, and limit how often a registrar may change them | Every record is fresh | One change holds all denials for three delays, so a p99 allows one in 10 s, with no burst. Honest names fall there by chance: 0.3 a second at 3,000 new names a second in a zone of 20,000, and a test that flips one name in a small zone may hit them every time. They would be refused |
| Fence them late, and acknowledge such an update later still | Every record is fresh, and nothing is refused | A second kind of fence with a clock, a flag in outcomes, three more delays for unlucky updates, and guards would still wait |
| **Let their next hashes trail, like the SOA beside them** | No denial waits for another name, and no new mechanism | See below |

The first two were weighed by reasoning and not built. We took the third. A name that hashes into one of those two gaps,
one in two million at 4 million delegations, can be covered by a record in *another* name's denial for the moment between its
acknowledgment and its publication at that site. A resolver that caches NSEC3 ranges (RFC 8198) then denies it for the
negative TTL, just as if it had asked a moment sooner. A query for the name itself always waits. `hold_negative` closes
the gap, as it does for the SOA.

## What remains

A registrar can still grind names beside one chosen delegation that has no DS. Referrals for it with the DO bit carry the NSEC3
record that is changing, and wait, as do denials of names in that gap. Their answer really does change, and the old one
denies a saved name. To let it trail would do that for every new name, so those queries wait: about one delay, and never
longer than any query may. A DS ends it.
