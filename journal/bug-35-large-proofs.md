# Bug 35: no guard could answer for a name whose proof was large

**How it showed.** A guard answered SERVFAIL for a delegation whose name servers lay in four large delegations of another registrar, and for a name of 106 labels once the zone had grown.

**Cause.** A proof had every leaf that the answer reads, and did not fit in a message.

**Fix.** Both kinds of name are now proven, and none is refused. Nothing below a cut has a leaf, so the deepest leaf of a walk stands for all above it, and a proof leaves those out.
Addresses of name servers in other delegations are optional, so a proof stops adding them at 32 kB. Both ends compute that alike. The sites' own answers are unchanged.

The bound rests on the limits for updates. An imported delegation that is several times beyond them can still be too large by itself.

**Test.** client: `names_whose_answers_read_many_or_large_leaves_are_proven`. All four of its questions failed before the fix.

**Reproducer.** `proof-too-large.py` ends with "the guard answered for both".

**Cost.** The leaves of a proof, and so its digest, differ from before for names more than one label deep, so guards and sites must be of one version. A guard's referral can lack optional addresses that a site's has.

## An attempt to break it

An independent reviewer looked, by reading, for a set of genuine leaves that hides a cut or changes the digest, now that a walk starts at the deepest leaf. There is none: a walk from higher up needs the deeper leaf too.

The part about imports is open, and was not tried. The last host that a proof takes in can have an imported delegation of 60 kB, where an update can make one of 20 kB.
`known_bug_35_huge_imported_delegations_cannot_be_proven` shows it.
