# Bug 1140: a large mirror's successor took the port before it had a link

**Found by** a model that tested large zones.

**How it showed.** A successor that needed over 15 s to read its predecessor's zone refused queries until it had caught up.

**Cause.** A successor takes over once its site [has not served for 15 s](bug-687-mirror-forgets-its-past.md). That time ran before its first call.

**Fix.** Until that call it counts as catching up.

**Test.** `the_time_for_reading_a_predecessors_zone_does_not_count_as_its_site_being_down`.
