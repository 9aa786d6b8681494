# Bug 2035: `follow` agreed with its own stale copy, and then undid a release or a takedown

**Found by** a model that wrote none of the code, in a check of the fixes of bugs 2010 and 2012.

**How it showed.** The link to the primary was down. A name was registered on both sides and then deleted in the cluster, or held, dropped at the primary and released. When the link was back, `follow` undid that, and listed nothing.

**Cause.** The copy of the primary was from before both changes, so it equalled the cluster by chance, and the author was forgotten. The same could happen between two polls of a sound primary.
A first start that could not reach its primary could also take the authors as known, having looked them up only for an old zone.

**Fix.** One rule now says when authors are forgotten or taken as known: the primary's zone was seen after the cluster's copy last changed, and has passed the gate. It does not ask what kind of setback there is.
Each reading that brings changes is followed by a poll at once, so an agreement is noticed as soon as before.

**Not chosen.** Planning nothing during a setback would leave a change that takes several updates half done, and would not cover the time between two polls.

**Cost.** One more query for the serial after each such reading. An agreement that comes and goes while the primary is out of reach does not count, and that name stays skipped.

**What remains.** A primary that answers, but itself trails the registry by both changes, cannot be told from one that agrees. Take these two histories of a delegated name:

1. The operators hold it and release it. The primary never shows the hold. Later the name expires, and the primary drops it.
2. The operators hold it and release it. The primary lags, and then drops the name because of the hold.

`follow` sees the same chain and the same transfers in both, and nothing bounds the lag. It must delete the name in the first, and must not in the second. A registration and its deletion give the same pair.
Remembering each state that the primary has skipped would only choose the other error, and keep an expired name in the DNS for good, where this error ends when the primary catches up.
A cure needs the primary's zone to say how many of the cluster's changes it has, which is a new interface to the registry.

**Test.** `follow::a_copy_of_the_primary_from_before_a_release_or_a_deletion_does_not_agree_with_it` in the lab.
