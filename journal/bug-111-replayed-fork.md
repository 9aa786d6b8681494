# Bug 111: a thief replays the proof of a fork

A warden that has been shown two seals that disagree [starts no cold candidate](bug-23-restored-quorum.md). Once a cluster has been rolled back, anyone who has kept a seal of the lost history can make that proof. Without such a rollback nobody can.

**It undid an operator's cold recovery: fixed.** The order made the warden ignore proofs until a replica reported that it was established. The thief reported that, and then the fork. The warden ended the cold candidate for a warm one, which would read the thief's files.
The order now holds until the recovery is over. lab: `a_thief_with_the_proof_of_a_fork_cannot_undo_an_operators_cold_recovery` was seen to fail without the fix. It costs nothing.

**It held up the warden's own recoveries: fixed, if the thief comes while the site is up.** A thief that showed the proof kept all candidates warm, and so could make each of them hang.
One that left a seal of the lost history [in its folder](bug-94-cold-candidate-erases-a-history.md) kept them from getting a ticket. The warden did not know which history was its site's.

A folder never changes its history while its site is up. So once a replica is established, the warden follows the seals that it shows, each of which must go on from the last. It forgets them when the site is down or its folders are exchanged. While it has one:

- A seal in that folder which disagrees with it is a thief's, and does not count.
- A successor must agree with it, even if the folder's seals have been destroyed.
- A proof of a fork is not believed. If a candidate shows one, a cold candidate takes its place. That one replaces a thief, and at a site that really is forked it gets no ticket, and the warden notes the fork.

**Tests,** in the lab. `a_thief_that_shows_its_warden_the_fork_of_another_site_is_not_believed` was the expected failure, and is the first case.
It, `a_thief_that_plants_the_seals_of_a_lost_history_is_replaced` and `a_thief_that_plants_all_of_a_lost_history_is_replaced` were seen to fail without the fix.
`a_site_that_is_really_forked_keeps_its_history_from_the_cold_candidate_that_finds_out` passed before too, and guards what the proof was for.

**Cost.** The warden verifies one seal a second. A site that is forked while it runs fetches the other history once, for nothing, and writes `warden/forked` only then.
A history that is copied over the files of a site that is up, against [the runbook](../docs/runbooks/rollback.md), is not protected. No format has changed.

**Open.** A thief whose files are in place when the site is started still holds its replacement up, as `known_bug_111_a_thief_whose_seals_are_planted_before_the_site_starts_is_replaced` shows.
By reading, so does one that breaks into a candidate with a ticket, or into a replica that is not yet established. It stays, as one of the two faults, until an operator answers the alert `recovery-overdue` with `septet site recover --cold --erase-fork`.
At a start the warden sees just what it would see if an operator had put the site's earlier folder back, and a wrong guess deletes the only copy of saved updates. That is why it keeps the followed seal in memory only.

## An attempt to break it

| Attempt | How | Outcome |
|---|---|---|
| A candidate shows a seal of the lost history, in place of a proof | Run | The thief stayed: [bug 236](bug-236-thief-in-a-candidate-feigns-a-fork.md) |
| A site is forked while it runs, is stopped, and loses its seal files | Run | Its history was erased: [bug 237](bug-237-fork-forgotten-at-a-stop.md) |
| A forked replica with a damaged journal inherits the other history from the cold candidate's folder | Run | It did not, since that folder is deleted as the fork is noted. By reading, a damaged replica takes the highest version in any folder, so one that restarts in just that moment could |
| A thief reports again that it is established, or shows a higher seal of the lost history | Read | Neither changes the followed seal |
| A thief makes the warden stop following, by ending or by changing folders | Read | A replica that is to be restarted does not count as down, and it cannot exchange its folder |
| A thief makes the folder's true seals pass for planted ones | Read | Only at a site that is really forked, whose files it could delete anyway |

**Since then,** the thief's replica is [kept down](bug-41-thief-holds-on.md#the-bar) once the recovery has been overdue three times. The site still needs its operator, so the expected failure remains.

## Why the rest has no fix

A thief can leave just the files of a site that really holds the lost history, and in a candidate it can send just that site's reports. The warden must treat both alike.
A recovery erases the old share, without which that history can never be signed again. Keeping the share would let a later intruder add it to stolen ones.
So only the operators can decide on that recovery. Until they do, the intruder is left without a process.
