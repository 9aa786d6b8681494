# Bug 179: a survivor denied saved updates that it knew of

**How it showed.** The test of a rescue asserted it: until the first renewal, a survivor gave NXDOMAIN for a name whose update was saved, and whose block was on its disk. Before its withdrawal, the same site would have refused that query.
A renewal of a large zone takes hours, and resolvers ignore the mark.

**Cause.** A site that has withdrawn served all of the version in its testimony, with no doubts.

**Fix.** It refuses each answer that differs between its version and its estate. Until it has settled one, it executes its own last blocks for that. One that cannot read its estate [refuses all](bug-201-damaged-estate.md).

**The cost.** Those names get SERVFAIL until the renewal. If the last blocks changed the apex, so do most denials. A survivor whose version is behind loads the estate beside it for a moment, at its start and when it settles.

**Tests.** `a_survivor_refuses_what_the_estate_has_changed_since_its_version`, for a site with an old disk, and `three_survivors_renew_the_signatures_and_found_the_cluster_again`, for its own blocks. Both were seen to fail without the fix.

**What is left.** Between its withdrawal and `rescue settle`, a survivor knows only its own disk. It can then lack an update that it never acknowledged, as a site that is [told to serve](../docs/runbooks/last-sites.md) does.
The other choice is a zone that is dark until the testimonies have travelled.

**Later.** [Fixed](bug-647-old-sites-serve-until-told.md): only a survivor that lacks nothing of two others answers.
