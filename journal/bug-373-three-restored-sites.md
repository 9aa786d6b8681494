# Bug 373: three restored sites and two that had been down lost saved updates

**How it showed.** As [bug 372](bug-372-one-old-disk.md), with three sites restored. With the two that had been down they were a quorum, and went on without the saved updates. The documents said that this takes five restored sites.

**Cause.** Those five see what they would see after a power cut at the moment of the snapshots, after which they must go on.

**Fix.** [A witness](witness.md) at each site. A disk that is behind it is treated as one that a peer has convicted. Three further ways to the old version are closed:
sites that have all lost votes pledged once they had heard each other, `serve_stale` served any version, and `rescue withdraw` took any disk's testimony.
The same witness keeps the restored sites of [bug 23](bug-23-restored-quorum.md) from voting, and those of [bug 24](bug-24-three-old-disks.md) from rejoining behind their own votes.

**Tests.** `restored_sites_with_witnesses_lose_no_saved_update` in the simulator, where every site of every seed now has a witness, and a replica that finds itself unfit without damage fails the run.
`sites_that_are_all_restored_neither_vote_nor_answer_nor_testify` on real processes. The first fails without the comparison or the limit on pledges, and the second without that on `serve_stale`. The older tests of rollbacks delete the restored sites' witnesses first, and assert what they did before.

The model of the rejoin has no marks, since they only forbid more, and a witness is one more mark. So it is unchanged.

**Where nothing can help.** Without witnesses the scene is as it was: `known_bug_373_three_restored_sites_without_witnesses_lose_no_saved_update`.

**Cost.** Operators who do want to go on from snapshots must delete the witnesses first.
