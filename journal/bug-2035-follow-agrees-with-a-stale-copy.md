# Bug 2035: `follow` agreed with its own stale copy, and then undid a release or a takedown

**Found by** a model that wrote none of the code, in a check of the fixes of bugs 2010 and 2012.

**How it showed.** The link to the primary was down. A name was registered on both sides and then deleted in the cluster, or held, dropped at the primary and released. When the link was back, `follow` undid that, and listed nothing.

**Cause.** The copy of the primary was from before both changes, so it equalled the cluster by chance, and the author was forgotten. The same could happen between two polls of a sound primary.
A first start that could not reach its primary could also take the authors as known, having looked them up only for an old zone.

**Fix.** One rule now says when authors are forgotten or taken as known: the primary's zone was seen after the cluster's copy last changed, and has passed the gate. It does not ask what kind of setback there is.
Each reading that brings changes is followed by a poll at once, so an agreement is noticed as soon as before.

**Not chosen.** Planning nothing during a setback would leave a change that takes several updates half done, and would not cover the time between two polls.

**Cost.** One more query for the serial after each such reading. An agreement that comes and goes while the primary is out of reach does not count, and that name stays skipped.

**What remains.** A primary that answers, but itself trails the registry by both changes, cannot be told from one that agrees.

**Test.** `follow::a_copy_of_the_primary_from_before_a_release_or_a_deletion_does_not_agree_with_it` in the lab.
