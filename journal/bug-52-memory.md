# Bug 52: a zone that outgrew `memory_mb` ended all sites at once

**How it showed.** It was found by reading. All sites hold the same zone, and the default quotas let it grow by gigabytes. Sites with the same limit would end at about the same update, with no warning, and could not start again.

**Cause.** Nothing compared the zone with the limit.

**Fix.** A replica needs 1.6 times its state at [its peak](memory.md). When that is 80% of its limit it reports the problem `short-of-memory`. At 100% it answers updates with SERVFAIL and that reason, and goes on voting, signing and answering. So
the zone stops growing before it ends a site. An administrator raises `memory_mb` and recovers the site. The rule goes by the state's size and not by the memory in use, which strangers can raise.

The log itself knows no such limit. A site with more memory than the others, or a hostile leader with registrars' keys, still brings updates in, within the quotas. The problem has been reported by then.

**Test.** septet: `sites_whose_zone_has_reached_their_memory_take_no_updates_say_why_and_go_on_answering` fails at `91a8ce8`, where the update is saved. No test lets a replica run out of memory.

**Cost.** Deletions are refused too. Status has one more code.

## An attempt to break it

An independent reviewer found that the bug is only partly fixed. One hostile site and one hostile registrar still grow the zone beyond the others' limit, as far as the quotas allow.
`known_bug_52_one_site_can_grow_the_zone_beyond_the_memory_of_the_others` shows it. No cure was tried. Refusing to vote would make a site with less memory a fault, so it needs a limit that the log knows.

No document said how to get out when all sites are at their limit. docs/recovery.md now does. Letting deletions through was weighed and left, since their outcomes would grow the state.
