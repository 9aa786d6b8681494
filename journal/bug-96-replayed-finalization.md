# Bug 96: a finalization of a lost history stops the log

**How it showed.** Four sites were rolled back from height 242, and went on to about 50. One was then started with the vote journal of the lost history, and so sent its last certificates as a hostile site could.
The other three saved no further update, also after all were stopped and they were started without it. They kept their version, and went on serving the name that they had saved since the rollback.

**Cause.** A restored cluster goes on in the same epoch, with the same voting keys, so a certificate of the lost history is valid in the new one. The engines leap to its view, write it to their journals, and build only on its block.
No block of that chain follows the executed one, so none is executed. A replica that starts [takes such a finalization](bug-23-restored-quorum.md) from a peer too, unless that peer also shows its seal.

**Open.** No fix was tried. An engine must take a certificate before it has the blocks that would show which history it is of. A cure ends the epoch at a rollback, and binds each later vote to the block that began its epoch.
That changes the protocol.

The danger ends when the new history has passed the lost one's last view, or has left the epochs whose keys the snapshots held. A replica makes its keys three periods ahead, and each recovery begins a period.
What ends a stall was not tried. Another restore, with the hostile site kept down, should do so, at the price of the updates since the first.

**Test.** replica: `known_bug_96_a_finalization_of_a_lost_history_does_not_stop_the_log` plays the peers of a replica that starts.
