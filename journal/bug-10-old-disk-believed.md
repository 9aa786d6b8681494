# Bug 10: a restored site voted from its old journal if its network came up late

**How it showed.** A site was restored from a snapshot, and heard no peer in the first 400 ms after it had loaded. It kept its incarnation,
reported nothing, and cast the fifth vote from a journal that had lost 5 s of votes (`old-disk-believed.py`).

**Cause.** The replica waited a fixed time for its peers' marks, looked once, and never again.

**Fix.** A replica does not vote or deal before a quorum has answered, however long that takes: no vote counts without one anyway. The other
peers then get the time of one exchange. A peer that answers later still convicts the disk. Until a peer has answered it is sent only the mark
with which the run began, so that what it remembers is not overwritten, and each mark names its run, so that a hostile peer cannot pass a new
one off as an old one. The peers also store the marks, which they used to forget at a restart.

**Tests.** In `replica/src/fitness/tests.rs`: `a_replica_whose_network_comes_up_late_does_not_vote_from_an_old_disk`,
`the_only_peer_that_remembers_convicts_the_disk_however_late_it_answers`, `the_marks_of_this_run_convict_nobody` and `a_peers_mark_outlasts_a_restart`.
All but the third, which guards against false alarms, failed with the fix taken out. In `old-disk-believed.py` the old disk is now found out, and replaced.

**Cost.** While a site is down, a replica that starts votes 200 ms and eight delays later than before. It does not vote at all while it
reaches fewer than four peers' transfer ports. The mark, its answer and the file `mark` have new formats.

## An attempt to break it

An independent reviewer read the fix for ways in which two hostile sites could convict a sound disk, or keep it from voting, and found none in the marks. A mark is on disk before a peer sees it, and four correct peers' answers are enough.
[Two gaps](bug-23-restored-quorum.md#an-attempt-to-break-it) beside it are mended. A mark that convicts late is now stored with the secrets, like an early one.

Two tests were changed. `a_peers_evidence_outlasts_that_peer_and_a_restart` still requires that the next run casts no vote and ends unfit. `a_candidate_from_before_the_first_seal_does_not_keep_the_only_process_down`
gets two peers that cannot seal alone, and asserts the same. Both are as strict as before.
