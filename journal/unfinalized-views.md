# Views that are never finalized

**The problem.** Simplex kept a file and an open descriptor for each view until a later view is finalized. The rule that stops
ordering 256 blocks ahead of the seals counts only finalized blocks. So two hostile sites that vote to notarize and never to finalize,
with one honest site cut off, kept views going at full speed while nothing was pruned. That is one fault more than P5 allows, but the
attacker controls the network, and the harm outlasted the attack.

The simulator had 1,938 files at each honest site after 75 s. Real processes made 17 a second, and a replica may have 10,000
descriptors. With that limit lowered to 1,000, every running replica ended after about a minute. With the attack over and all seven
restarted as honest sites, none served: a start opens every file again.

| Option | Against it |
|---|---|
| Vote for no block beyond some depth | Only a new view can be finalized, so the cluster would never go on |
| Stand still until a quorum says that it would finalize, as [for dates](wrong-dates.md) | Hostile sites say so, and do not |
| Lengthen every view | The site that returns does not know by how much. It votes to nullify each view early, and then cannot finalize it |
| Close idle files | Blocks, files and Simplex's own state still grow at full speed, by up to 2 MB for each hostile view |
| Pause in every eighth view, for longer and longer | Updates resume only when the present pause has ended |

We took the last. The first 128 views are free. At first the pause began at 250 ms, and doubled every 64 views. [Now](bug-43-long-timeouts.md) it is in every fourth view, lasts about 1 s until there are
4,096, then doubles every 32, and stays at ten minutes. By that arithmetic a day leaves under 5,000 views, and each further day 580.
A replica does not pause in the view that it starts in, so restarting the sites ends a pause. So does a
new seal, because views also fail while the voters wait for the signers.

The same run on real processes then had 413 files after 135 s, and all seven served after the restart.

**What we guessed wrong.** The first attack stopped by itself at 308 files. The hostile replicas counted their own votes, finalized in
private, and then obeyed the limit of 256 blocks. The test keeps such votes from them too.

## Descriptors, blocks, and the end of a pause

That slowed the growth, but a week of the attack still used up the descriptors, hostile leaders' blocks added up to 1 GB on the first day,
and updates resumed up to ten minutes after the attack.

- **Descriptors:** all views now [share one file](vote-journal.md).
- **Blocks:** a notarized block cannot be dropped, since the next finalization may cover it. So a block that is more than 128 views after the
  last finalization gets votes only if it is under 8 kB. Honest leaders leave the updates for the block after the next finalization.
- **The pause** ends 250 ms after a silent site has come back, and once more after 5 s in case it had not caught up. It also ends with a
  finalization. Hostile sites can come and go, so each site's return [counts four times](view-timer.md#a-sites-return) until a recent view is finalized.
  An old finalization renews nothing, as the attacker may have kept one for every view.

The test has the attack last 136 s, with both hostile sites returning 16 times. When the honest site returns, updates must be saved within 2 s.

**What remains.** An attacker who controls the network can make every attempt fail, and each attempt is a view that Simplex keeps. So there is no bound on
both the views and the time to resume, unless Simplex learns to prune views that are not final.

- Views still grow in memory, by 580 a day. A restart forgets which returns have counted, and with one every ten minutes hostile sites can make that about 20,000.
  That is arithmetic, and the memory for each view was not measured.
- A pause runs its course, ten minutes at most, if an attack of over twenty minutes ends with no site having been silent, or if the honest site has been let back four times in vain.
  Restarting the sites ends it.
