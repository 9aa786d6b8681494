# Bug 58: honest sites refuse or hold answers beside two hostile ones, or at a handover (open)

**How it shows.** Beside two hostile sites every link between the five honest ones is needed. If one of the longest stalls, its ends lose their leases
for about half a second. They used to mark their answers meanwhile. Since [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md) they refuse them, so the fault
costs time and no right answer. Marks beside two flooding sites, and queries that are held at a handover, were seen only on starved machines.

**Cause.** Noticing a silent link and making a new one take twelve delays, and a query waits for eight ([no-marks](no-marks.md#a-link-that-stalls)). The causes on starved machines are not known.

**Not fixed.** A longer wait would outlast the patience of resolvers, which get their answer sooner from another site. The two findings on starved machines were not reached.

**Test.** `known_bug_58_the_longest_link_that_stalls_beside_two_hostile_sites_is_remade_too_late` is the scene that the test of a stalled link had left out.
