# Bug 1443: guards refused beside a survivor that had missed a key period

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** One of three survivors had been down during another site's recovery. After `rescue settle` all three answered, but every guard refused until a renewal or the founding.

**Cause.** That survivor proved the voting key of its own version, and showed that version's seal. A guard counts only keys of the newest roster, and a new one only seals of one roster.

**Fix.** A withdrawn site proves whichever of its voting keys a guard names, much as [a replica does in an outage](bug-151-early-roster.md). That alone cured only guards that were running.
So a survivor that has its estate's zone also fetches a later version with another roster, and answers from it if the zone is the same.

**Test.** lab: `guards_answer_beside_a_survivor_that_has_missed_a_key_period`.

**Cost.** One fetch of the books.

## What remains

A survivor that has missed updates too still needs the renewal before a new guard counts it (`known_bug_1443_so_they_do_if_it_has_missed_an_update_too`). In a busy registry that is the usual case, as a model that read the fix pointed out (bug 1512).
Answering from the newest version that it has fetched should cure that, and was not built. A survivor that holds no key of the last period never counts.
