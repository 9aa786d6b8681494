# Bug 1777: a slow leader keeps its turns for over 20 s

**Open.** No promise was broken in the run that shows it.

**How it showed.** `slow_leaders_lose_their_turns_at_the_default_timeouts` plays seed 1, with two hostile leaders that delay their blocks until 15 ms before the timeouts. It expects both to be benched within 20 s.
Once half of all seeds drew `never_paused = false`, seed 1 was among them. The test still passed at first, and failed after later changes that have nothing to do with leaders: site 6 was benched after 14.7 s of the attack, and site 7 was not.
With the shared clock, which the test had in release 0.2.0, both are benched.

**Cause.** Not traced. It takes 14.7 s even for the first leader, so the attack seems to lie near the tolerance in `pacemaker/reputation.rs`, and small shifts of timing decide the outcome.
So the clock is probably not the cause. A later change of the schedule of tasks tipped the run with the shared clock too.

**What was done.** The test names the shared clock, and is then the run of 0.2.0 again. The run with the other clock stays, with the same seed and expectation, as `known_bug_1777_...`.
We did not tune the tolerance, since deadlines for a stable leader are to replace this rule. They must pass both runs.
