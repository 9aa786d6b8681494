# Bug H23: after a rescue, lost sites of another release deny saved names

**Open.** A model that wrote none of the code found it on real processes.

**How it showed.** Three sites of 0.2.0 were cut off, and the survivors, which ran a later release, founded the cluster again. The three still gave marked, validly signed denials of names that the new cluster had saved, 40 s after the cut had healed. That showed in four runs of four. With one release at all old sites, they refused.

**Cause.** A transfer port takes a request for seals from another cluster, but not from another release of its own cluster (`sync/server/mod.rs`). So the survivor cannot show its successor's seal.

**Fix to try.** Take that request from any release, and let a survivor call with its successor's greeting, which 0.2.0 accepts.

**Test.** `known_bug_h23_a_site_of_another_release_may_ask_for_seals` shows the refusal, and not the denials.
