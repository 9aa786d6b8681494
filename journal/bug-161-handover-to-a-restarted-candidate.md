# Bug 161: beside two faults, a handover to a restarted candidate lets all leases lapse

**Fixed.** It cost time, and never a right answer.

**How it shows.** In the [rough seed](rough-seeds.md) 35000003097 at ff039a3, every site lost its lease for over a second at a handover, beside a hostile site. They served on pledges, and one that called through a gateway refused queries for 0.6 s.

**Cause.** A candidate gave grants before its handover only in the run that made its keys. After a restart it cannot know what an earlier run has released. So it granted and released nothing until its predecessor had ended and it had fenced a block that was proposed since.
The holders stop counting the predecessor's grants at the handover. If two other sites give none, four are left. A site behind a gateway is late with its pledges too, since it must first claim its address at the successor's port.

**Fix.** The two rules for a restart guard against earlier runs of the same incarnation, and those have ended when a run starts. The predecessor is covered by [the rules for a handover](short-leases.md), as in a first run.
So a restarted candidate sends a nonce as soon as it follows the blocks, and grants once it has fenced the block that holds it. It releases once a quorum has released its handover, and one lease has passed since its own start.
Its warden still deletes the old data only after a block that was proposed after the predecessor's end.

**Limit.** A candidate that is restarted within a second or so of its handover is not ready for it, and is then a third fault for that long, like any replica that restarts.

**Tests.** `a_handover_to_a_restarted_candidate_beside_two_silent_sites_marks_no_answer` plays it at 80 ms, and failed without the fix. The hostile world of `replica/tests/main/freshness.rs` now restarts
candidates under the new rule. It finds no stale answer, and catches the mutant `NoWaitForOwnGrants`. The rough seed was not run again, since schedules have shifted since.

**Attempts to break it,** by a reviewer who did not write it. None found a stale answer. The runs on real processes had a light load, on three busy cores.

- Run: the promise check's `restarted-candidate` (seed 9440601). Eight handovers at 80 ms beside two paused sites. The other five refused and marked none of 105,520 replies.
- Run: `restarted-beside-liars` (9440604). Eight handovers beside two sites that grant and release everything, with a fifth cut off from all honest sites but the one that recovers.
- Run: the simulator's `split.rs` with the successor restarted after its ticket and around its handover, in eight seeds. That scene was not kept: in four seeds it did not catch a restart that passes for a first run, which the model does.
- Read: each row of the table in `leases/mod.rs`, the pledges of earlier runs and of the predecessor, and a move. A warden starts no run while an earlier one of that incarnation is ending.
  A candidate and its predecessor share one place for a nonce at each leader, which can delay one of them, since both send again at each renewal.
