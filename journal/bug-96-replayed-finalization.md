# Bug 96: a finalization of a lost history stops the log

**How it showed.** Four sites were rolled back from height 242, and went on to about 50. One was then started with the vote journal of the lost history, and so sent its last certificates as a hostile site could.
The other three saved no further update, also after all were stopped and they were started without it. They kept their version, and went on serving the name that they had saved since the rollback.

**Cause.** A restored cluster goes on in the same epoch, with the same voting keys, so a certificate of the lost history is valid in the new one. The engines leap to its view, write it to their journals, and build only on its block.
No block of that chain follows the executed one, so none is executed. A replica that starts [takes such a finalization](bug-23-restored-quorum.md) from a peer too, unless that peer also shows its seal.

The danger lasted for as long as the sites had keys that the snapshots held. A replica makes those three periods ahead, so it outlasted three recoveries.

**Fix, of that part.** A vote is now bound to the block that began its epoch, and not to the genesis alone. The first epoch that begins after a rollback begins with another block than in the lost history.
So the danger ends with the first recovery of any site. With the default period one is due within 86 s, and an operator can order one at once.

**Test.** replica: `a_finalization_of_a_lost_history_does_not_count_once_an_epoch_has_ended`, which was seen to fail without the fix.
The first case was run again on four real sites, with one recovery in each history. Without the fix the log stopped in three runs of six, and with it in none of six.
The old certificate fitted only if the new identities happened to sort like the old ones, so that scene is not among the tests.

**Cost.** From the second epoch on, votes and certificates are signed differently. That is part of format 6.

**Open: the epoch of the snapshots.** `known_bug_96_a_finalization_of_a_lost_history_does_not_stop_the_log` plays the peers of a replica that starts.

As the restored sites start, no fix is possible. They are shown a genuine finalization whose blocks they lack. It may come from a sound site that is slow to hand those over, and then they [must not go on](bug-23-restored-quorum.md).
A hostile site looks the same for as long as it likes. Another restore, with that site kept down until a recovery has ended, should end the stall. That was not tried.

For the time between the first new block and the first recovery we worked through three cures, and built none.

| Cure | Why it was not built |
|---|---|
| End the epoch with the first block after a long pause | Marks and stored finalizations rely on a replica being at most one epoch beyond its stored version. Only a resharing, which needs a seal, ensures that |
| Open a resharing after a long pause, without a ticket | It would use up a period of the keys with which [three restored sites rejoin](bug-24-three-old-disks.md), before their candidates have tickets. That would need a rescue where none is needed now |
| Take a certificate only from three peers | Two hostile sites can complete a certificate for one honest site alone. That one goes on, and the other four could never follow |

[Bug 890](bug-890-third-site-carries-a-lost-history.md) later built the third cure, for leaps only. That stops a site which sends just its last certificate. It does not stop one that sends the lost certificate of the very view that the new history is in.
Nothing in such a certificate tells the histories apart, so only the first two cures can end this bug.

## An attempt to break it

By reading only, and nothing was found.

- **Honest sites disagree on the anchor.** It is set only where the epoch is raised, and is sealed with it. So a site that fetches, rejoins or works out an unexecuted handover gets both from one source. Each maker and checker of a vote takes the roster from there too.
- **A rescue or a refounding.** An estate checks each epoch's certificates by the anchor of the ledger that it has executed that far. A refounded cluster begins with its own genesis, as does a replica before it has loaded.
- **Evidence of a rollback.** It consists of seals and marks, and neither is signed with the anchor.

## Tried and undone: an order that ends the epoch

Commit `28ec8a72` has it. The order named a block, and each site executed one more after it, with no vote. That block was the anchor of a new epoch.

| Option | |
|---|---|
| An order through the log | The log stands still. While it moves, any recovery does the same |
| Another anchor within the epoch | The views would begin again, against the marks, the witnesses and the vote journals |
| The sites end the epoch unasked | They cannot tell this stall from a network that is slow, where it would fork the log |
| A block by order, with three administrators | Built. It ended the stall of four real sites in 24 of 24 runs |

A model that tested the order found four bugs:

- 1180. It could not be submitted below level 8.
- 1181. If only one site obeyed and the old epoch then moved on, that site gave stale answers, unmarked. Leases know only heights, and it had fenced a block that was not final.
- 1182. That site never voted again, and the status called it sound.
- 1183. Sites executed proposals that had only been accepted, and acknowledged their updates with no vote on any disk. A restart before the seal lost them.

A stall is less harmful than that, so the order is gone.
Another attempt must first collect the promises of five sites to obey, and execute nothing before.

## Not built: a recovery as soon as a rollback is accepted

Operators accept a rollback at clients, and no site hears of it. Nor would it help if one did. A recovery needs the log, and a hostile site can stop that before its first new block.

## The way out

A rescue does not need the log. `a_rescue_keeps_the_new_history_after_votes_of_the_lost_one_have_stopped_the_log` stops the log of four real sites after they have saved an update in the new history.
Their estate has that update, and not the lost history's. `rescue settle` needs `--accept-loss`, since it sees a final block that follows nothing that it has. The test does not go on to the founding.

The lost history must be in a later term than the new one, or its certificates are merely old. A term has 2³⁰ views, so its 200 updates alone did not ensure that.
On a busy machine the new history changed its chair more often than the lost one in two runs of five, and in just those the log went on. The lost history now changes its chair six times.
