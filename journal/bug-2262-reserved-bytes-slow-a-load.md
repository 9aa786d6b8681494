# Bug 2262: reserved bytes slowed a load that fitted its quota

**Found by** a model that wrote none of the code. The [fix of bug 31](bug-31-precedence.md) caused it, and no release has it.

**How it showed.** A back end's `septet sync` made 1,500 delegations for an owner with a quota of 1 MiB. All fitted, but the sites ordered 7,283 signatures in 5.1 s, against 1,500 in 0.6 s without reserves.

**Cause.** Each update reserved the most that the earlier open ones could take. That bound is 13 kB or more for an update that takes a few hundred bytes. So only a few dozen passed in a round, and the rest were signed again. Any owner's quota has such a stretch before it is full, and the back end's updates for other owners share the window.

**Fix.** That part is undone: a pipeline reserves no bytes. It still reserves deletions and redirections, whose bounds are close, and the sites still honour a reserve of bytes that a program signs. The code is in `experiments/reserved-bytes`.
A tight bound on an update's growth would let it come back. None was built.

**Cost.** Bug 31 is open again for pipelines at quotas: a hostile site can choose which open update gets the last room of an owner for whom a back end acts, or of a registrar with several connections. The ledger's `known_bug_31_a_hostile_leader_chooses_the_update_that_fits_a_quota_which_has_just_filled` shows it.

**Test.** client: `an_open_update_keeps_no_bytes_of_a_quota_from_later_ones`.
