# Bug 1205: overdue restarts darkened the zone after all data folders were deleted

**Found by** a model that checked its record of requests under disk faults.

**How it showed.** The sites gave marked answers until their recoveries were overdue, and then SERVFAIL (promise B16). None could withdraw while it ran.

**Cause.** The warden spared a replica without files only until a candidate had the zone. But that process is also the last one that knows its votes, so no later one may pledge.
The warden did not ask whether a restart could help, which is also the cause of [bug 1207](bug-1207-late-rejoin-after-deleted-folders.md).

**Fix.** A replica that has lost its votes no longer shows itself to scouts as a voter. The warden restarts one whose folder is gone only if its scout sees the log move, or sees the four voters that a [rejoin](bug-24-three-old-disks.md) needs.
A folder that is only empty proves nothing, since a thief can empty it. Such a replica is spared only while two other sites also answer without a voter.

**Cost.** If an administrator deletes a thief's folder, the thief escapes its overdue restarts for as long as it blinds the scout. Before, it had to starve the candidates for that.
A replica of release 0.1.0 still looks like a voter. A crash or a restart by hand still ends a site's pledges.

**Tests.** lab: `replicas_without_files_that_cannot_rejoin_answer_on_when_their_recoveries_are_overdue`. septet: `a_rejoin_takes_four_voters_and_hidden_sites_do_not_rule_it_out`.
