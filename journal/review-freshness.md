# Review of the freshness rule, and of tests that were changed

Done by reading, by someone who wrote none of the code, against sections 1 and 5 of the design. The
question was whether two hostile sites and the network can bring about an unmarked answer that lacks a
saved update, a serial that falls, or an early acknowledgment. One way was found, and closed.

## Each rule

Tests are the replica's unless a crate is named. A mutant is one of `every_clause_is_needed`.

| Rule | Kept in | Test |
|---|---|---|
| Quorums count sites | `leases.rs`: `of_quorum`, and grants by site. Client: `Vouched::names` | `two_incarnations_of_one_site_are_one_voice` (new); client: `one_site_cannot_answer_at_three_addresses` |
| An executed version is fenced | `Pipeline::execute`, also for a rehearsal that it adopts. One that is not adopted fences and exposes nothing | zone: `a_new_name_touches_its_predecessor_but_not_its_parent`; lab: `a_missing_fence_is_caught` |
| So is a fetched one | `Pipeline::skip_to`: a step's leaves, or everything for a whole version | ledger: `a_step_cannot_hide_a_change_that_was_undone` (new) |
| Queries see a fence before peers hear of it | `Exposer::run` publishes, then sends. The server loads its view after a query has arrived | None aims at this order |
| What waits | `View::fresh`, for answers and proofs alike | server: `only_what_a_fenced_version_changes_waits`; zone: `a_digest_changes_exactly_when_a_leaf_that_was_read_is_touched` |
| A lease: five sites, from the ask, above the floor | `Leases::receive`, `settle` | Mutants `QuorumOfFour`, `LeaseFromReceipt`, `NoFloor` |
| Release | `Leases::settle`, `Holder::limit` | `no_answer_is_stale`, mutant `NoRunName` |
| Expose and acknowledge: sealed, on disk, released by five | `Exposer::publish`, which alone calls `Intake::settle`. A journal is flushed before it is read at start | Mutants `NoReleaseQuorum`, `ExposeDiskAtStart`; lab: `an_acknowledgment_before_the_flush_is_caught` |
| Start | `Leases::start`, `greet`. The hello is drawn after `Alone`, which the warden says once the old process is reaped | Mutants `NoWaitAfterStart`, `NoStartBlock`; lab: `faults::recovery::steps` |
| A lease is handed back only when it is no longer used | `Leases::surrender`, published before it is sent | The simulation's handovers only |
| Otherwise marked, or SERVFAIL | `View::marked`. The mark survives truncation. Cookies and the rate limit only add options, truncate or drop | server: `what_cannot_be_vouched_for_is_marked_or_refused` |
| A refusal is final | `intake::judge`, `judge_unsigned`: a later key takes no update that a lagging replica may have refused | ledger: `a_new_key_takes_no_update_that_a_replica_may_have_refused_as_unknown`; client: `expired_is_not_refused` |
| Saved means f+1 signatures of one recent roster | `Tally::receipt` | client: `only_keys_of_one_recent_roster_count`, `false_acknowledgments_do_not_add_up` |
| The guard's proof is neither too old nor unexposed | `Inquiry::fresh` | client: `two_sites_cannot_replay_a_recent_version`, `an_early_seal_does_not_raise_the_floor` |
| The guard's serial never falls | Its floor, raised before it replies | client: `no_version_is_passed_on_below_an_earlier_one` |

The guard's departure from the design is sound. An honest site that reads version *a* unmarked says
that nothing which the answer reads has changed from *a* to the last saved update. So any sealed version
from *a* on is fresh, whoever proves it. That rests on *every* change in between being fenced.

## Findings

**1. Several steps made into one evaded the fences. Fixed.** A seal covers only a step's result, so a
hostile source could merge steps. A name that was saved and then deleted left no trace in the merged
one. The follower fenced nothing, told its peers that it had fenced both versions, and denied the name
unmarked while others still served it. With A, B, C, A as the values of a name, its word would also
have let a guard pass on B after C was saved. The test showed a step that touches no leaf being
accepted in place of one that touches two. The stale answer itself was not staged in a cluster.

Fencing everything for each fetched step would have made all queries wait at any replica that lags.
But each change of the zone adds one to the serial, so `State::follow` now refuses a step that adds
more, and its source is named as a liar.

**2. The guard passed transfers on to the sites. Fixed.** A site that allows the guard's address
would have sent it the zone, which the guard takes for a lie. It now refuses them itself.
`its_replies_are_those_of_a_replica_to_the_byte` was failing, as it wanted the same reply to AXFR from
both, and replicas have come to allow transfers to loopback. For AXFR and IXFR it now requires REFUSED.
The reviewer made that change, so it needs a check by someone else.

**3. Limits that the documents did not state.** All are from reading, and are now in `SECURITY.md` or
`docs/guard.md`.

- A referral shows no serial, so the guard's floor rises only to a version that f+1 sites claim. A later
  *marked* answer may lack a change that the referral had. Raising the floor to the proof would close
  that, but turn marked answers into SERVFAIL whenever the site that was ahead is lost.
- A hostile site can give an idle guard a denial with the right leaves and an SOA up to 30 s old.
- A machine frozen with its clock wakes with the rest of its lease.
- For a minute, a site that is cut off takes grants from identities that have since been replaced.

Transfers and SOA queries with TSIG are served with no lease and no mark, as `docs/secondaries.md` says.

## Not examined

Simplex and the links, TLS, the trie's hashing, the guard's gateway and TSIG, the rescue, and a site that
operators replace while its old machine still runs. Whether `touched` is complete was taken from the
zone's tests. The rule for when a replica is cut off was read only for whether it can unmark an answer:
it cannot.

## Tests that were changed after they failed

Each must be as strict as before. Those with a star were changed before they were first committed, so
only the result could be judged.

| Change | Verdict |
|---|---|
| Simulation: a batch's name has its block's digest | **Weaker; mended.** Two blocks of one height no longer met in `Genuine::signs`. `Genuine::commits` now holds round 2 to one block for each height. With round 2 reported at notarization, 10 of the seeds 0 to 399 fail, the first being 114. None of 0 to 23 does, so it takes a sweep. |
| `censor` idles first | **Weaker; mended.** Nothing ran the first attack any more. It is back as `hasty-censor`, which must keep no update out. That it may keep its turns is a stated limit. |
| Stolen identity: the first impostor reaches the transfer ports too | Justified, as one that is behind needs them. It also passed once with links alone, so that way does work. **The second half proved little**, before and after: an impostor so far behind is useless even if admitted. It now also requires that the peers do not hear it. |
| Damaged vote journal: its message\* | Justified: it requires the right diagnosis and a new incarnation. It alone does not check that no vote was cast, as "voting" is logged before the journal is read. |
| `small_cluster()` has `--refresh off` | The same workload as before, when wardens did not refresh. |
| `false-time`: two proposals each, not four\* | The same four false times, shared between the two sites. Each is tried at least once and not twice. |
| Twins\* | No earlier form to compare. It does not show that both copies had links, and twins share one key. The new test of two incarnations covers the rule. |
| Check, 1cf1cf1: one zone hash for each serial, one seal for each height | Justified: the root covers the books, which change under one serial. It adds that serials rise with heights. Neither new clause has a planted violation. |
| Check, 5e2ce2e: a name is still only if its successor is | Justified, since the link is part of the leaf. It also exempts a name whose successor is a hot name at rest. Those keep the 2 s limit. |
| Check, 4c2812b: a kill or pause hits the candidate too | Stricter: a site that is listed as down now is. |
| Ledger, 451c965: an update behind a forgery | Justified. It pins that the update has no outcome, and then applies. That it is proposed again is tested by `forged_updates_take_no_effect_and_hide_no_real_one`. |
| Ledger: the books keep 2, then 3, more entries | As strict. The count is still exact, so one outcome left behind fails it. |
| Simulation: a site whose votes were rolled back is not correct | Justified: it may vote twice. It covers every rollback of votes and not only short ones, so the simulation needs just one to be found out. The lab's `an_old_disk` requires that of long ones. |
| Simulation: nor is one whose clock was set back | It admits a real limit, for no longer than the step and 1.5 s at most. No document said so, and `SECURITY.md` now does. |
| Simulation: no second clock fault while a clock is wrong | Accepted, though it is a little less load. A clock that jumps ahead and back unseen stays untested. |
