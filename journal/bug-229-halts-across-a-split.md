# Bug 229: a hostile site on both sides of a split can make the serial fall

**Open, and caused by the fix of [bug 176](bug-176-denials-without-soa.md).** It takes four faults: one hostile site, and a split of the other six into three and three while an update is under way.

**How it showed.** It was found by reading, and then played in the simulator. Sites 1 to 3 halt at one version, and sites 4 to 6 at the next. Site 7 pledges to each side that it has halted with it.
Site 4 showed serial 11, and site 2 then showed 10. The answers are marked, and the denials that bear those serials are true. But three sites give each serial, so it breaks B8 of [the list of promises](../docs/promise-list.md).

**Cause.** Each side hears just what four honest survivors would, and four survivors show the serial at which they have halted.

**Why the fix of bug 176 stays.** No rule gives four survivors an SOA and prevents this, since the hostile site turns the argument about [three sites](bug-176-denials-without-soa.md#why-three-sites-cannot) on both sides at once.
So it is one bug or the other. Bug 176 needs no attacker, came with most losses of three sites, and left every unsigned delegation unresolvable for BIND until the outage ended.
And an attacker with two sites can already make the serial fall with fewer faults ([bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md#what-remains)).

That is an exception to the rule that a right answer comes before an answer. To choose the other way, always require the five halts of [bug 226](bug-226-two-majorities-of-halts.md).

**Test.** `known_bug_229_a_hostile_site_on_both_sides_of_a_split_cannot_make_the_serial_fall`. It plays seeds in turn, since the two versions have different serials in only some.
