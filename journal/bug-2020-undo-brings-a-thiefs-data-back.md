# Bug 2020: `undo` brought a thief's data back

**Found by** a model that wrote none of the code.

**How it showed.** A thief registered a name, the operators held and released it, and the registrar deleted it. `undo` delegated it to the thief's servers again. A name that had been repaired by hand fared the same.

**Cause.** After another's entry, the trail took whatever the registrar's next change replaced as the value to go back to. That could be the thief's own.

**Fix.** One rule: a part of a name either stays, or gets the last value that had nothing of the registrar's changes in it. The trail keeps that value for each part. Another's change renews it only if it keeps no record or hold that the registrar had added.

**Not chosen.** Doing nothing if the name is as before the theft: that misses a repair to other servers. Trusting each RRset that another has written: one that only adds a server still has the thief's.

**Cost.** If the thief changes a part again after another has built on it, it keeps the thief's last value in place of the first. It is listed in both cases.

**Test.** septet: `no_history_brings_back_a_server_that_only_the_thief_has_added` tries all histories of four steps. lab: `undo_minds_just_what_others_have_asked_for`.
