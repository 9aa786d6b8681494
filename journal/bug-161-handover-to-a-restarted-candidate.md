# Bug 161: beside two faults, a handover to a restarted candidate lets all leases lapse (open)

It costs time, and never a right answer.

**How it shows.** In the [rough seed](rough-seeds.md) 35000003097 at ff039a3, every site lost its lease for over a second at a handover, beside a hostile site. They served on pledges, and one that called through a gateway refused queries for 0.6 s.

**Cause.** A candidate gives grants before its handover only in the run that made its keys. After a restart it cannot know what an earlier run has released. So it grants nothing until its predecessor has ended and it has fenced a block that was proposed since.
The holders stop counting the predecessor's grants at the handover. If two other sites give none, four are left. A site behind a gateway is late with its pledges too, since it must first claim its address at the successor's port.

**Not fixed.** No cure was tried. A candidate could confirm its start with a block before the handover, but that changes the argument by which no answer is stale.

**Test.** `known_bug_161_a_handover_to_a_restarted_candidate_beside_two_silent_sites_marks_no_answer` plays it at 80 ms. In three runs without the restart no answer was marked. In three with it 19 to 55 were, and in one of those a site refused for half a second.
