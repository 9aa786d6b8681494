# Bug 236: a thief in a candidate makes its warden note a fork

**Partly fixed.** It takes a cluster that was once rolled back. It is a way around the fix of [bug 111](bug-111-replayed-fork.md), and no answer is wrong.

**How it showed.** A thief planted the lost history in its folder, and broke into one candidate that had no ticket. From there it showed a seal of that history, and asked for a ticket.
The warden wrote `warden/forked` and kept every later candidate warm. Each of those loaded the planted files, and so the thief stayed.

**Cause.** A warden that follows its site's history did not believe a candidate's proof of a fork. But it believed a candidate's seal that disagreed, which is as easy to come by.

**Fix.** From a warm candidate without a ticket, the two now count alike: a cold candidate takes its place and looks at the peers. A warm candidate reads the thief's files, and so is the easier one to break into.

**Test.** lab: `a_thief_in_a_warm_candidate_cannot_make_its_warden_note_a_fork` is the first case, and was seen to fail without the fix.

**Cost.** A site that is really forked may fetch the other history once more.

**Open.** A thief in a cold candidate can still do it, as `known_bug_236_a_thief_in_a_cold_candidate_cannot_make_its_warden_note_a_fork` shows. The warden then sees just what it sees at a site that is really forked.
It could begin a cold candidate at each turn all the same. That was not built: a forked site would then fetch the other history again and again, and [a damaged replica could inherit it](bug-111-replayed-fork.md#an-attempt-to-break-it).
The alert `recovery-overdue` fires, and `septet site recover --cold --erase-fork` puts the thief out.

**An attempt to break it,** by reading only, found nothing new. A warm candidate's seal that disagrees still gets it no ticket, and a warden that follows no history still notes the fork at once.

**Since then,** the thief's replica is [kept down](bug-41-thief-holds-on.md#the-bar) once the recovery has been overdue three times. The site still needs its operator, so the expected failure remains.
