# Bug 758: stolen identities of long-replaced replicas could feign an outage

Found by a model that compared the documents with the promises.

**How it shows.** A site that is cut off takes pledges from the replicas of the last roster that it knows. Whoever has the identity keys of two of those, and can answer at their addresses, makes it give stale answers, marked. The two may have been robbed in different periods, and replaced long ago.

**Cause.** A pledge is signed by the replica's identity alone, and nothing tells a site that is cut off that this has been replaced.

**Fix.** From level 8 on, a question for a pledge names the giver's voting key, and the pledge counts only under that. Voting keys are erased when their period ends, and replacing the first victim ends it.
So the thief must have held both replicas at once, which is [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md). No encoding changes. Two other fixes were rejected.

- Letting identities expire would darken every long outage. No recovery ends in one, so true survivors keep theirs for as long as it lasts.
- Each warden could vouch for its replica with the site key, which no intruder in a replica gets, over a recent nonce of the asker's. That takes a new message and a new protocol, and survivors would then need their tokens in order to serve.

**Test.** `thefts_in_different_key_periods_feign_no_outage`, which takes the place of an expected failure.

**Cost.** A survivor that has missed a sealed handover gets no pledge from sites that have erased the old keys, so it refuses until it has fetched that version (D9). One that is over three periods behind gives none until then.

**What remains.** Clusters below level 8, since release 0.1.0 knows only identities here. And a mirror still takes any old identity of its site.
