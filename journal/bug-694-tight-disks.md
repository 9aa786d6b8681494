# Bug 694: on a tight disk, recoveries waited, looped or left the zone outside segments

**Found by** a model that tested the leads from a reading of the storage code.

| How it showed | Cause | Fix |
|---|---|---|
| On a disk of 2.3 times the state, no segment was written after a cold recovery | The one round after a load came before the predecessor's files were freed, and was never repeated | That round waits until it has room |
| A candidate that stood in still waited after half a state was freed | It waited for room for the whole zone | It leaves out the segments that it can share |
| Without the right to lock memory, 11 candidates failed in 45 s | Each judged its need by the predecessor's small image | One that must copy segments judges by the zone, and stands in |

**Tests.** lab: `on_a_tight_disk_the_segments_are_written_once_the_predecessor_is_gone` and `on_a_tight_disk_a_candidate_waits_only_for_the_room_that_it_needs`. The third case has no test of its own.

**Cost.** A candidate that must copy segments loads the zone twice.
