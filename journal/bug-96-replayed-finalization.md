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
Nothing in such a certificate tells the histories apart, so only a new epoch can end this bug.

## An order ends the stall

The stall used to be for good. The order `end-epoch` now names a block, and each site executes one more after it, with no vote (`consensus/ending.rs`). That block is the anchor of a new epoch.

| Option | |
|---|---|
| An order through the log | The log stands still. While it moves, any recovery does the same |
| Another anchor within the epoch | The views would begin again, against the marks, the witnesses and the vote journals |
| The sites end the epoch unasked | They cannot tell this stall from a network that is slow, where it would fork the log |
| **A block by order, with three administrators** | To everything else it is the end of an epoch, and sites that miss it follow its seal |

The block is sealed only if five sites execute it. A site refuses an order that names an earlier block than one which it may have voted to finalize, so three honest sites stand in the way of leaving a saved update out.

**Tests.** `an_order_starts_a_log_again_that_the_votes_of_a_lost_history_have_stopped` stalls four real sites, gives the order, and brings the whole lost history back. `no_order_leaves_out_a_block_that_may_be_final_or_takes_a_site_back` has the refusals.
No model covers the order.

**Cost.** A site that obeys an order which too few others get casts no vote until it is restarted. A site that has obeyed keeps a block which release 0.1.0 cannot read, until its next recovery.

**What remains.** The stall itself, until people act. And if sites obey, are restarted before they store the seal, and then find the old epoch moving after all, a site that has the seal is forked.

## An attempt to break it

By reading only, and nothing was found.

- **Honest sites disagree on the anchor.** It is set only where the epoch is raised, and is sealed with it. So a site that fetches, rejoins or works out an unexecuted handover gets both from one source. Each maker and checker of a vote takes the roster from there too.
- **A rescue or a refounding.** An estate checks each epoch's certificates by the anchor of the ledger that it has executed that far. A refounded cluster begins with its own genesis, as does a replica before it has loaded.
- **Evidence of a rollback.** It consists of seals and marks, and neither is signed with the anchor.
