# Bug 158: after a step of the clocks, updates waited for benched sites

**Fixed.** It cost time, and never a right answer. The fix of [bug 27](bug-27-expired-takes-effect.md) caused it.

**How it showed.** In the simulator's seed 3000000118 at ff039a3, all clocks were 19 hours ahead for half a second. Ordering went on after they were set right, but no update was saved for over 10 s.

**Cause.** Nothing is executed that has expired by a jump of the date, until three sites have refuted the jump. A site can do so only as a leader. Two honest sites had been benched for their slow disks.
Of the five leaders, one had just been rebooted and two lied, which left two to refute it. So updates waited for the end of a term, which lasts 1 to 64 minutes.

**Fix.** While a jump that is still in question holds updates up, all sites lead. The terms run on, and take effect again afterwards. The usual notice of two laps applies both ways.

**Test.** `benched_sites_lead_while_updates_wait_for_their_uptimes_to_refute_a_step`, in `ledger/tests/main/schedule.rs`, failed without the fix. The seed itself has passed since the format's number was raised, which moved its schedule.
With the fix applied to ff039a3 it passes too: updates are saved 2.8 s after the clocks are right.

**What is left** belongs to [bug 100](bug-100-steps-beside-stalls.md). A benched site that was rebooted since it last led has no uptime to show. In seed 2481966741, on four sites, the other three were a liar, a site that lost power during the step and one that could refute it.
So the log believed the step, and updates waited for `take-date-back`. The simulator's operators give that order only when a quorum cannot refute a step, and had not counted such a site. They now do, and the seed passes.

**Cost.** A rule of execution has changed. Slow leaders have their turns back for a few laps after such a step, or for as long as the question stays open. They cannot bring that about while the clocks are right, since it takes a block that is 30 s behind an earlier one.
