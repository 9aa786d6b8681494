# Bug 111: a thief replays the proof of a fork

A warden that has been shown two seals that disagree [starts no cold candidate](bug-23-restored-quorum.md). Once a cluster has been rolled back, anyone who has kept a seal of the lost history can make that proof. Without such a rollback nobody can.

**It undid an operator's cold recovery: fixed.** The order made the warden ignore proofs until a replica reported that it was established. The thief reported that, and then the fork. The warden ended the cold candidate for a warm one, which would read the thief's files.
The order now holds until the recovery is over. lab: `a_thief_with_the_proof_of_a_fork_cannot_undo_an_operators_cold_recovery` was seen to fail without the fix. It costs nothing.

**It keeps the warden's own candidates warm: open.** `known_bug_111_a_thief_shows_its_warden_the_fork_of_another_site` shows that the warden believes it. A thief whose files make each warm candidate hang then stays, as one of the two faults,
until an operator answers the alert `recovery-overdue` with `septet site recover --cold`. So does one who leaves a seal of the lost history [in its folder](bug-94-cold-candidate-erases-a-history.md), since no candidate then gets a ticket. That takes `--erase-fork` too.
The proof does not say which history is this site's, and a warden that guesses wrong deletes the only copy of saved updates.
A cure needs both a seal that names the running incarnation, and a scout that compares it with the peers'. It was not built.
