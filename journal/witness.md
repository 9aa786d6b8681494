# A witness of each site's votes

## The problem

An old copy of a site's disk was found out only by a peer that had seen later votes. In bugs [372](bug-372-one-old-disk.md) and
[373](bug-373-three-restored-sites.md) every such peer is down, and the sites that are up see just what they would see after a power cut at the moment of the
snapshot. No rule between sites can tell the two apart. Something at the site has to survive the restore.

## Options

Only the last was built. The others were rejected by argument.

| Option | For | Against |
|---|---|---|
| Flush each vote to the witness before sending it | Finds every restore | A second flush in every vote, and a hung volume stops the site |
| The replica writes the witness | No new message | Its sandbox would have to open a place that outlasts it, and nothing helps a site that has no second volume |
| A counter in the TPM or the PKCS#11 token | No volume | Their memory is not made for several writes a second, and a virtual TPM is in the snapshot |
| **The replica reports to its warden, which keeps the report in memory and copies it to a file** | No vote waits. Every site has a witness through restarts of its replica, with no setting | It trails by up to 0.5 s |

## The rules, and why

- **A watermark names only what is flushed.** So it can be too low and never too high, and a power cut convicts nobody.
- **It counts only against the incarnation that reported it.** The warden files it under the number of the process that it started. Two things count
  against other incarnations, and both need a seal: that a later one is in force, and the lowest version that `serve_stale` may serve.
- **A replaced incarnation is not started at all.** The first design kept its last watermark instead. But a replica that is down while it is replaced, as under `stop_first`, has a last watermark
  that matches the snapshot exactly.
- **It says whether its own run was confirmed.** Otherwise an old disk would be confirmed by its second start, against the watermark of its first.
- **A file that may be stale can convict, and cannot confirm.** That is one that takes no writes, lies on the site's own file system (as under a mount point), or is far behind the disk.
- **A watermark of another history says nothing,** as with the peers' marks. A conviction is noted in the folder for good, and operators who go back to the earlier history after a rollback must not damage its only copies.
- **The warden reads the file before each write.** If it finds more than it wrote, the volume has come late or the machine was restored with its memory, and it starts its replicas again.
- **A site that has withdrawn counts the steps of the rescue,** since it has no votes.

## Attempts to break it

By the model that wrote it, on real processes: all seven sites restored to incarnations that had been replaced, their own folders then put back, and witnesses that hang under updates and at a start.
Those held, except that `site check` passed a file that could not be read. Reading found that a lease which came before the check of the votes would have erased the finding. Both are mended.

A second model, which wrote none of it, found four more. The tests of the last three failed without their fixes. The steps of the first one's test were run by hand on the earlier program.

| Bug | What was wrong | Fix |
|---|---|---|
| 400 | A site that withdrew while it ran gave its testimony without the check of its disk. Only the warden stood in the way, and not before the replica had loaded its zone | Every testimony is checked |
| 401 | When a volume came late, the old replica could report once more before its restart. That overwrote the higher watermark | A process is no longer heard once the file has shown more than it was told |
| 402 | The lag is half a second of *votes*. After a standstill, an update was saved within it, so a snapshot of any age was confirmed. With four sites, one disk that was 3 s old denied a saved update in two runs of three | The first vote after a quiet time is reported and written at once. A busy site writes no more often than before |
| 403 | A new witness knew of no vote until the site cast one. So a restore after `confirm-disk` in an outage showed only as lost versions | The watermark begins at the mark in the secrets. The end of the vote journal would not do, since it may be unflushed after a crash |

The scene of bug 402 then gave no wrong answer in six runs. A race remains, between one write to the witness and the saving of an update. Only a vote that waits for the witness would end it.

These held, with four sites on real processes: a restored site with a new witness that was started twice and then told to recover, a restore of `data/` alone, another site's witness,
and the withdrawal of a running site that had been found out. Two sound sites served after a cold recovery and after kill -9, and none was convicted.
By reading, a candidate in a snapshot is never started as new, and a replaced or re-founded site gets a file of its own.

One gap was found by reading and left. A replica that has lost only versions, and fetches them again in an outage, stays `Old` until it is restarted. Status does not say so.

## The default

A real site has no default, because a witness that is restored with the site is worse than none: it confirms the old disk. Only the administrator knows
what the snapshots leave out. So `site check` warns of a site without one, and the guide sets one up.

`septet up` has one folder for each site, and people copy those. So it keeps witnesses beside them, and a copy of the whole cluster still goes back as a whole.

## Cost

Up to ten lines a second on the pipe to the warden, and five flushes a second on the witness's volume. A replica reads its vote journal once more at its start.
A hung volume delays the start of a warden by 3 s, or 6 s at most.

## A test that raced with the witness

`three_survivors_renew_the_signatures_and_found_the_cluster_again` feigns slow stores by cutting the survivors' journals back. It failed once,
because a witness had noted the flushed version in the meantime, and `rescue withdraw` rightly refused the folder. A store that was really slow
would have told its witness nothing, so the test now takes the witnesses back to the same moment. Its assertions and limits are unchanged.

## Votes that wait

This design was later replaced: [every vote now waits](bug-402-witness-that-lags.md).

The race of bug 402 is now closed by a wait that a busy site never meets. The warden tells the replica which round the file holds. That round vouches for every snapshot since it was first flushed.
So a vote is sent only if the file has its round, or one that was first flushed under a second ago (`fitness/witness_lag.rs`).

| Option | Outcome |
|---|---|
| Every vote waits | Two more flushes and two trips through the pipe in each vote |
| The file confirms no disk during a standstill | Three survivors would not serve through a reboot, which is what it is for |
| Only acknowledgments wait | A restored site could still vote twice in a view |
| **A vote waits while the file is over a second behind** | Chosen. It costs one write after a standstill, and one in a new incarnation's first vote |

A witness must not be able to stop its site. So the wait ends after 500 ms, or at once if the write fails, and no further vote waits until the file has caught up. A reviewing model saw that a witness which is always slow would then hold up a vote every second, so there is also a rest of 10 s.
Two cases remain, each with a test that expects it. One is that failing witness. The other is a second vote in a view whose first vote is over a second old: the watermark names only views.
Naming votes would need a count in the vote journal, whose format is released. The simulator's warden sends no such word, so no vote waits there.
