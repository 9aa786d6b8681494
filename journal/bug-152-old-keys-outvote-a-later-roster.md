# Bug 152: two old keys and a site that was cut off outvoted a later roster at a guard

**How it showed.** It was found in an attempt to break the fix of [bug 151](bug-151-early-roster.md), which caused it, and shown on servers with set views. Site 3 was cut off in an earlier key period, of which a thief has kept
the keys of sites 1 and 2. Those have long been replaced, so there is only one fault. The thief [feigns an outage](bug-09-stale-answers-from-sites-that-are-cut-off.md#what-remains) to site 3, and takes the places of the two on a guard's path.
The guard had heard version 12 from four sites of a later roster, and two of them were still in reach and vouched for it. It passed on version 10, marked, in both modes. Before that fix it refused.

**Cause.** Any earlier roster counted again, however old, once fewer than three sites of the newest were in reach. The floors help only if five sites have shown a later version, or if the guard has passed one on.

**Fix.** The fix of bug 151 is undone.

**Test.** client: `two_old_keys_and_a_site_that_was_cut_off_do_not_outvote_a_later_roster`, which was seen to fail before that.

**Cost.** Bug 151 is open again. A guard that has never seen a later roster is still deceived with site 3, which is part of bug 9.
