# Bug 1100: beside two faults and a cut link, updates were saved and never sealed

**Fixed at level 8.**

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

**Fix.** A site that hears no quorum asks those that it hears for the rows of the others (`signing/detours.rs`). A site carries only rows that their addressee has asked it for, and one request of each pair in half a second.

**Test.** `seals_go_on_beside_two_faults_and_a_cut_link`, in the simulator. Without the fix, site 3 seals nothing.

**Cost.** Nothing while a site hears a quorum. Otherwise it sends each peer a request of about 80 bytes for each silent site, at each attempt at a batch.
The sites at the ends of the cut link have no lease, so they now refuse all queries, as beside any three sites that vouch. Before, they gave marked answers for unchanged names.

**Left.** Release 0.1.0 takes the new messages for malformed ones, so they are sent only at level 8. No test shows the bug below that.
