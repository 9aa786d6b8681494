# Bug 611: `raise-level` holds updates up in a large zone

This bug is closed: the cluster now raises itself, and the passes over the zone run on all cores. [One live level](one-live-level.md#what-the-raise-costs) has the figures. The test below is gone, since one block still does all of that work.

**Who found it.** A model that tested suspected faults.

**How it shows.** The raise from level 6 held updates up for 1.4 to 2.1 s at 1.1 million names. From level 7 to 8, the slowest update took 0.13 s in the same zone.

**Cause.** That block counts the users of every host in the zone, and writes an entry for each.

**Fixes.** None was tried. Release 0.1.0 fixes that block's result, so the work cannot be spread over blocks. Each site would have to prepare the counts beforehand, and keep them current.

**Test.** `known_bug_611_the_raise_from_level_6_counts_every_host_in_one_block`.
