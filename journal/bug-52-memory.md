# Bug 52: a zone that outgrew `memory_mb` ended all sites at once

**How it showed.** It was found by reading. All sites hold the same zone, and the default quotas let it grow by gigabytes. Sites with the same limit would end at about the same update, with no warning, and could not start again.
Turning clients away at the limit was not enough: one site with more memory, or a hostile one with a registrar's key, still put updates into its own blocks.

**Cause.** Nothing compared the zone with the limit.

**Fix.** A replica needs 1.6 times its state at [its peak](memory.md). When that is 80% of its limit it reports the problem `short-of-memory`. At 100% it has no more part in ordering updates: it answers new ones with SERVFAIL and that reason,
proposes none, and votes for no block that has one. It goes on voting for other blocks, signing and answering, and still tells the outcomes that it knows. A block needs five votes, so the zone stops growing when three sites are at their limit, whoever leads.
An administrator raises `memory_mb` and recovers the site. The rule goes by the state's size and not by the memory in use, which strangers can raise.

**Why the limit is not on the log.** Each site could log its memory, but two hostile sites could then stop all updates by claiming none. So the log would have to take the third smallest claim, which is what the votes give without any new state.
For the same reason one or two sites with less memory than all others cannot stop the growth. They are then faults like any other, and have reported the problem long before.

**Tests.** septet: `sites_whose_zone_has_reached_their_memory_take_no_updates_say_why_and_go_on_answering` fails at `91a8ce8`, and `one_site_cannot_grow_the_zone_beyond_the_memory_of_the_others` fails at `53f28cc`. In both the update is saved there.
The second also recovers two sites while the fourth's blocks keep failing. No test lets a replica run out of memory.
A reviewer has seen the second fail with only the voters' rule switched off, and found [bug 104](bug-104-full-sites-stop-the-log.md).

**Cost.** Deletions are refused too, since their outcomes would grow the state. A site at its limit counts as one of the two faults for updates, a little before it would have ended. Status has one more code. No format has changed.
