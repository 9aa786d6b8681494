# Bug 35: no guard could answer for a name whose proof was large

**How it showed.** A guard answered SERVFAIL for a delegation whose name servers lay in four large delegations of another registrar, for a name of 106 labels once the zone had grown,
and for imported delegations of tens of kilobytes.

**Cause.** A proof had every leaf that the answer reads, and did not fit in a message. The import let one leaf have 60 kB, and an order 32 kB, where a denial reads up to four.

**Fix.** Nothing below a cut has a leaf, so the deepest leaf of a walk stands for all above it, and a proof leaves those out.
Addresses of name servers in other delegations are optional, so a proof stops adding them at 27 kB. Both ends compute that alike. The sites' own answers are unchanged.

One function, `proof::check_size`, bounds every leaf, so that the largest proof fits: 19,000 bytes for a delegation, 5,000 for the apex and 11,500 for any other name. The import refuses a larger one with its line, and so does
`set-records`. No delegation that is within the counts for updates comes to that. One that was imported beyond those counts could grow past it, so such an update is refused.

**Tests.** client: `names_whose_answers_read_many_or_large_leaves_are_proven`, all four of whose questions failed before the fix. `delegations_that_are_too_large_to_prove_are_refused_at_import` has the zone
for which a guard was seen to fail, and `every_answer_is_proven_in_a_zone_of_the_largest_names` searches out the limits and asks a guard at them. ledger: `an_import_beyond_the_limits_cannot_grow_too_large_for_a_proof`
and `the_largest_delegation_within_the_counts_is_not_too_large_for_a_proof`. The two of a refusal were seen to fail without the bound.

**Reproducer.** `proof-too-large.py` ends with "the guard answered for both".

**Cost.** The leaves of a proof, and so its digest, differ from before for names more than one label deep, so guards and sites must be of one version. A guard's referral can lack optional addresses that a site's has.
A zone with a larger name must shrink it before it can be imported. Updates have a new refusal, number 49.

## An attempt to break it

An independent reviewer looked, by reading, for a set of genuine leaves that hides a cut or changes the digest, now that a walk starts at the deepest leaf. There is none: a walk from higher up needs the deeper leaf too.
