# Bug 157: one site could hide a standstill from the scout

**How it showed.** On the scout's counting alone, in an attack on the fix of [bug 113](bug-113-scouts-believed-one-site.md). After a rollback, hostile sites showed seals of the lost history in rising order, all above the present one.
The watching scout never reported that the log stood still. So a suspended replica whose vote was needed would have stayed down for all of its suspension, and updates would have waited.

**Cause.** A standstill still required that the highest seal of all had not risen, which one site can decide.

**Fix.** The log stands still unless three sites' own seals have risen, or were first seen, within 5 s.

**Test.** septet: `rising_seals_of_a_lost_history_hide_no_standstill` was seen to fail without the fix.

**Cost.** A scout that hears only one or two sites now ends a suspension, as one that hears none did before. The same seals can still keep a vote from seeming missed, so that the replica is restarted only when its recovery is overdue.

**An attempt to break it.** By reading alone, and in vain. Old seals in rising order make two sites seem to rise, and a correct site's first seal counts once for each of its ports. So that puts a report off by 5 s at a time, and not for good.

**Tried against the fix, by running.** In 40,000 random minutes on the scout's counting, two sites showed rising, random or no seals at both ports. A standstill of the other four was always reported from 5 s on, and never while they moved.
