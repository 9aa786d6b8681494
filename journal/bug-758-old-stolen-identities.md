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

**What remains.** Clusters below level 8, since release 0.1.0 knows only identities here.

## Mirrors

**How it showed.** By reading. A thief on the path between a mirror and its replica kept all later rosters from the mirror, and so spoke for the site for ever, unmarked.

**Fix.** A mirror heeds nobody without evidence from the last five minutes (`protocol/src/mirror/recency.rs`). One kind is a seal with the mirror's roster, dated by its wall clock. Replacing the victim changes the roster in every later seal.
When that is 30 s old, the mirror sends a nonce, and the replica has its warden sign that with the site key. One signature covers all mirrors that wait. It has the form of a warrant, so a warden of 0.1.0 makes it too.
Seals alone would have darkened mirrors in every outage, and nonces alone whenever the token fails.

A replaced identity is heeded until its successor replies, which the thief can prevent. At first later seals prolonged that too, as a model found by reading. It now keeps only the evidence from when it was named (`new_seals_do_not_prolong_an_identity_that_they_have_replaced`).

The links to mirrors call this protocol 8. A mirror makes no exception for a replica of 0.1.0, since a thief could pose as one.

**Test.** `an_identity_counts_only_while_a_recent_seal_or_the_site_key_vouches_for_it`. The simulator's mirrors know no date, so all their runs depend on the nonces.

**Cost** (D78). After five minutes without a seal, a mirror refuses if the site key is out of reach or the replica runs 0.1.0. Otherwise it causes one use of that key in 30 s, and a hostile mirror four a second.
The thief keeps its voice for five minutes, and for longer if it can hold the mirror's clock back. A site that has withdrawn is never recovered, so its warrant needs no such evidence.

**Closed.** What remained needed a site of release 0.1.0, and a release now [speaks one protocol](one-protocol.md). The code and the tests for that case are gone.
