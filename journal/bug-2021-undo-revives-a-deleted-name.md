# Bug 2021: `undo` revived a name that its owner had deleted

**Found by** a model that wrote none of the code.

**How it showed.** A back end wrongly deleted a name, and then its owner deleted it too. `undo` delegated it again, with status 0.

**Cause.** A registrar's deletion of a free name is in a list of its own, and `undo` read only the chain.

**Fix.** It asks that list of the owner that the name would get back, from the first wrong deletion on, and leaves the name.

**Not chosen.** The question that `sync` asks, which counts the deletions of every registrar. A thief could then bar the undo by deleting each name twice.

**Cost.** If that owner has deleted more than 64 free names since, its deleted names are all left, and listed.

**Test.** lab: `undo_minds_just_what_others_have_asked_for`.
