# H28: one registrar slows every other's `nsupdate` to one update a second

**Found by** a model that wrote none of the code. One registrar sent 1,000 updates a second in `nsupdate`'s form, each with 41 prerequisites. The other registrars' unrelated updates took 1.05 s in place of 0.05 s.

**Cause.** All keys shared one table of recent names, and every reply waited while that was full. They also shared a table of arrivals, and one of delayed replies, beyond which a saved update got SERVFAIL.

**Fix.** Each key has its own table of 100,000 entries, and fills only that. The other two tables are gone ([H49](bug-h49-waits-add-up.md)). A delayed reply waits in its connection, where it counts against that connection's bound.
Over UDP there is no bound but the rate: each has cost a signature check, and stays for 1.05 s at most.

A common table with a small reserve for each key was the first idea. A busy honest registrar would then still be delayed by a hostile one.

**Cost.** The tables may take about 3 MB for each key that floods, and not 12 MB in all. What the cluster can execute in two seconds bounds their sum.

**Result.** Beside that flood, the other registrar's median was 0.10 s, against 0.07 s alone, on busy cores. None of its 41 updates failed in four handovers.

**Test.** replica: `every_reply_to_a_key_waits_while_its_table_is_full_and_none_to_another`.
