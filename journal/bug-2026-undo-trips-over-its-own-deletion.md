# Bug 2026: `undo` tripped over its own deletion

**Found by** a model that wrote none of the code.

**How it showed.** A thief deleted `shop` and registered its host `ns1.shop`. `undo` deleted that, and then left `shop` as changed during the run.

**Cause.** The creation required each host untouched since the plan was made, and the plan's first round had touched this one.

**Fix.** A creation does not require that of the hosts that the first round deletes. Their deletions require it, and while such a name is there, the sites refuse the creation. `sync` shares the code.

**Cost.** Another's change of such a host between the two rounds goes unnoticed, if it leaves the host free.

**Test.** lab: `undo_minds_just_what_others_have_asked_for`.
