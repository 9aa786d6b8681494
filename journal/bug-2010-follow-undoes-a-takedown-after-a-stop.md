# Bug 2010: a zone that `follow` had stopped made it undo another key's deletion

**Found by** a model that wrote none of the code.

**How it showed.** A registrar deleted a name, and `follow` skipped it. The primary loaded half a zone file, and `follow` stopped. Once the primary was corrected, `follow` created the name again.

**Cause.** The planner forgot a name's author as soon as the two copies agreed, which was before the gate. The bad zone lacked the name too.
A new state folder had the same flaw by another way: authors were looked up once, for the names that differed from the first zone, good or bad.

**Fix.** The planner only reads. It reports an agreement, and the author is forgotten when the zone has passed the gate. Authors are looked up again for each new zone until one has passed.
All names with an author are planned at each start, so a kill between the transfer and the gate loses no agreement.

**Cost.** An agreement that comes and goes during a stop does not count, and that name stays skipped. A first start that is stopped reads the history again for each change at the primary.

**What remains.** A bad zone that passes the gate is the truth to `follow`, and so are its agreements. Skipped names do not count against `--max-change`.

**Test.** `follow::a_zone_that_was_stopped_does_not_make_it_forget_another_keys_deletion` in the lab has both ways.
