# H40: going back to snapshots was refused after a withdrawal, and left guards dark

**Found by** a model that wrote none of the code, which took the choices of `docs/runbooks/rollback.md` in their order.

**How it showed.** A site that had withdrawn for the third choice, and was restored again for the fourth, "lacks a step of its rescue". After a successful return to snapshots, all guards answered SERVFAIL.

**Cause.** `rescue withdraw` compared the witness's count of rescue steps with the folder's, whatever `--old-disk` said. Clients keep their memory under the zone key, which stays, and the runbook did not tell them to give it up.

**Fix.** With `--old-disk`, a folder from before the withdrawal may withdraw again, and takes the witness's count over. Its testimony is always marked as lacking, so `rescue settle` needs `--accept-loss`. A folder from the middle of a rescue is still refused.
The guards' refusal is right, since saved updates are gone and only a person can accept that. The runbook has the step now, and the `site confirm-disk` that it lacked.

**A wrong guess.** The first version allowed this only while the witness counted one step. But a `rescue settle` counts too, even one that fails, and the third choice fails just there. Nor can the count tell whether the site has signed or dealt. So the command warns of that. An empty witness, which the runbook allows, never knew more.

**Cost.** With both `--old-disk` and `--accept-loss`, administrators can now take back a rescue that had succeeded, without emptying their witnesses.

**Tests.** `a_cluster_is_founded_from_three_snapshots_with_the_same_key_and_a_later_serial` takes both steps from the page. `only_a_folder_from_before_the_withdrawal_may_take_the_steps_over` has the rule.
