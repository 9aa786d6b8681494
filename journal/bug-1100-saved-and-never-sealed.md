# Bug 1100: beside two faults and a cut link, updates were saved and never sealed

**Open.** The fix in commit `afa26d0d` was undone.

**Found by** a model that checked its record of clients' requests against the promises (D9, B16).

**How it showed.** Sites 6 and 7 were down, and the link between 1 and 2 dropped its packets. Sites 3, 4 and 5 went on saving updates in 0.5 s.
But all five refused each updated name until the link was mended: 75 of 75.

**Cause.** A site needs the nonce rows of five sites, and then only three shares. So the three sites that heard five signed the records, and acknowledged.
A seal covers the records' signatures. Sites 1 and 2 never got those, and so could give no nonce row for the seal. Without seals the sites took it for an outage, in which every unsealed change is in doubt.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Order no updates while seals stand still | The first saved ones stay refused, and so does the SOA |
| Serve unsealed versions in an outage | It changes what a pledge means, and updates still end after 256 blocks |
| Pass finished signatures on | The receiver must verify each, so a hostile site could make it work |
| Pass rows on through a third site | A row already has a tag that only its addressee can check, so nothing new is trusted |

**The attempt.** A site that heard no quorum asked those that it heard for the rows of the others. Sites 3 to 5 then refused none of the 75 names, but sites 1 and 2 refused all queries.

**Why it was undone (bug 1191).** A model that tested it cut the links from site 1 to both 2 and 3. Seals went on, so sites 4 and 5 vouched and gave no pledge.
Only those two answered, which is too few for a guard, so guards failed the whole zone. Without the fix, four sites answer for all unchanged names.
Nor did the fix help beside two sites that are heard and do not sign (bug 1184).

**What is left to try.** Passing finished signatures on would avoid bug 1191, since none is finished unless three sites hear five. But sites 1 and 2 would again refuse all queries, and a guard would depend on all of the other three. It also takes a new message between sites.

**Test.** `known_bug_1100_seals_go_on_beside_two_faults_and_a_cut_link`, in the simulator.
