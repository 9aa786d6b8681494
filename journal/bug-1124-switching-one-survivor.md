# Bug 1124: the runbook of a founding darkened the zone

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** It said to end one survivor, so that a new site could have its port. The other two then refused until the new cluster had signed the zone: 22 s for 150,000 names.

**Cause.** Since the fix of 647 a survivor needs two others. The runbook had not followed.

**Fix.** The new site starts on a spare port, and no survivor ends before the new cluster serves. Letting two dealers answer was rejected: if they were cut off, they would deny what the new cluster saves.

**Test.** `a_new_site_signs_the_zone_on_a_spare_port_and_then_takes_its_own` shows that the new steps work. The program has not changed.
