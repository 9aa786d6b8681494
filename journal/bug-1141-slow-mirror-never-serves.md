# Bug 1141: a mirror whose first fetch was slow never served

**Found by** a model that tested large zones.

**How it showed.** With a period of 20 s, on a link that took 130 s for the zone, a mirror still refused after 456 s.

**Cause.** A successor inherited nothing of a fetch that was under way, and fetched the zone beside its predecessor. After two such successors had run out of time, an empty process took over.

**Fix.** A mirror bequeaths every part that it has fetched. If it has never served, its successor takes over as soon as it has read those.
Giving a fetching process more time was rejected, since an intruder could claim that too.

**Test.** lab: `a_mirror_that_is_replaced_during_its_first_fetch_keeps_what_it_has_fetched`.
