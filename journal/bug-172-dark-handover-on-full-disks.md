# Bug 172: if all disks filled up during a site's handover, it could refuse for the whole outage

It took more than two faults, and no answer was wrong. It broke D9 and D41 of [the list of promises](../crates/check/promise-list.md), and Rule 4 of [the promise check](promise-check.md).

**How it showed.** In `septet-check run --disasters --guard --seed 9440213` at 8d60625, all seven disks were full for 8 s, just after every site had begun a recovery.
From 2.4 s into that until its end, site 1 refused all 408 queries about delegations. The other six and the guard served a third of those, and refused the rest, as they may with what is in doubt.
By the log of site 1, its candidate had no room, so the warden suspended the old replica just as the log stopped ([bug 49](bug-49-fifth-vote.md)). The candidate then ended, was started again, and had the sockets for 5.5 s.

**Cause.** A process that starts takes a newer version from the site's other folders, as a restarted candidate does from its predecessor's. If it could not write that, it kept its own for marked answers.
But it went on with the roster of the genesis, so it could verify no pledge of a site that had ever recovered. Nor did it follow its peers' versions.
The warden's log does not show that the candidate of that run took this path. The simulator shows the same refusals on it.

**Fix.** Such a process takes the roster from its own version, and follows its peers in memory from there, like any replica whose disk has failed.
It has no lease and gives no pledge, as before. It answers only on the pledges of others, whose rules are unchanged.

**Test.** lab: `a_candidate_that_is_restarted_on_a_full_disk_serves_in_an_outage`, which was seen to fail without the fix.
`a_replica_that_cannot_store_a_newer_version_from_another_folder_keeps_its_own_and_denies_nothing` takes the same path on real processes, and passes unchanged.

The first case was run once more with the fix, on a busy machine. No site stayed dark, and there was no gap. It is not known whether a candidate was restarted in it.
The run still failed, with 4 refusals. The three that it listed were at sites 1 and 2, 1.2 s after the disks had filled. They were not diagnosed, and may be [bug 120](bug-120-refusals-when-an-outage-begins.md).

**Cost.** None that we know of. No format has changed.

**An attempt to break it,** by another model, found nothing. By reading, such a process never counts as caught up and opens no block journal, so it cannot vote, grant a lease or pledge.
A throwaway scene in the simulator took this path in 47 runs of 47, with sites 6 and 7 hostile, and besides with more full disks, power cuts, partitions, or cuts that only the hostile sites bridged.
The clients asked the candidate itself. It never had a lease, and the checkers found no fault with its 1,296 answers. Its 5,893 refusals were not judged. A disk that was set back, and stolen keys of earlier incarnations, were not played.
