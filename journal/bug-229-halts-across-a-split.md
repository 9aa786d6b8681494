# Bug 229: a hostile site on both sides of a split could make the serial fall

**Fixed, by undoing the fix of [bug 176](bug-176-denials-without-soa.md), which had caused it.** It took four faults: one hostile site, and a split of the other six into three and three while an update was under way.

**How it showed.** It was found by reading, and then played in the simulator. Sites 1 to 3 halted at one version, and sites 4 to 6 at the next. Site 7 pledged to each side that it had halted with it.
Site 4 showed serial 11, and site 2 then showed 10. The answers were marked, and the denials that bore those serials were true. But three sites gave each serial, so it broke B8 of [the list of promises](../crates/check/promise-list.md).

**Cause.** Each side heard just what four honest survivors would, and four survivors showed the serial at which they had halted.

**Fix.** No rule gives four survivors an SOA and prevents this, since the hostile site turns the argument about [three sites](bug-176-denials-without-soa.md#why-three-sites-cannot) on both sides at once.
So it is one bug or the other, and a wrong answer is worse than a refusal. Halts are gone: the field in pledges, the note on disk, and the later SOA in denials and in replies to a guard. A serial in doubt is left out of denials, as it was before.

Always requiring five halts would also have ended it. But that helps only where five sites are in reach and cannot seal, and keeps a note on disk that was never examined beside a rollback.

This does not end [what remains of bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md#what-remains): beyond two faults, hostile sites can still feign an outage to sites that have missed an update, which then show their old serial.

**Test.** `a_hostile_site_on_both_sides_of_a_split_cannot_make_the_serial_fall` plays the scene that first showed it, and checks all of 40 seeds, since the two versions have different serials in only some.
At `e6f5600`, where it was an expected failure, it was seen to fail at seed 2 with "it gives serial 10 after 11 was seen". The scene is the same, except that the liar's pledge has no halt to tell of.

**Cost.** Bug 176 is open again for four survivors. It needs no attacker: in 24 of 30 losses of three sites under load the serial was in doubt, and BIND then resolves no unsigned delegation until the outage ends.
Pledges and replies to a guard lose a field, within format 6. A folder `halt/` that an earlier commit has left in a data folder is not read.

## An attempt to break it

- **Read.** The guard, the server, the zone and the model of outages are again exactly as before `a86b3ff`. The later fixes of bugs 240, 241 and 270 are intact, and no manual still describes halts.
- **Run.** The tests of the rescue pass.
- **Run.** One hostile site and a partition can still make the serial fall, if the split is two and four: the four save updates with its help, and it feigns an outage to the two.
  That is three faults, and belongs to [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md#what-remains), but the README named only cases with two hostile sites. It now names this one.
  So undoing the fix has closed one of two ways that such an attacker had, and the other cannot be closed while three survivors serve.
