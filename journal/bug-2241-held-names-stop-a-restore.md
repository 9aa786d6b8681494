# Bug 2241: no cluster could be founded on a backup with many held names

**Found by** a model that wrote none of the code, on real processes. With 38,000 held delegations of 13 kB under `memory_mb = 1500`, every replica aborted in the first version, again and again. So did 2 million ordinary ones.

**Cause.** An import carries its held, locked, reserved and undelegated names as extra entries of the zone. The first version moved them all into the books. It had them in the zone, decoded, in the overlay and in one encoded step, which was also more than a peer reads.

**Fix.** At level 10 each batch moves 4 MiB of them, and the first signing begins with the last. The weight includes the entries that a deep name brings for the names above it. The passes over the whole zone wait for the last batch, since no leaf may come or go beside those entries. So does the salt: a salted zone's segments find keys by their first four bytes, and all those entries share them. A smaller import gives the same first version as before.

**Another option.** The import could build the books itself. The genesis file would then need a second digest, and the import the ledger's rules for each level.

**Cost.** A founding takes one more block for each batch.

**Runs,** with four sites on three cores. The 38,000 large names came up with no abort, in 860 MB at each site, and an export gave them all back. The 2 million ordinary ones came up after 140 s.
Their state had stopped changing after 50 s. During the rest, probably the last batch's pass over all entries, the sites grew from 0.9 GB to up to 2.2 GB. That was not looked into.

**Left.** The last batch still writes in one step a count for each name server inside the zone, and the entry of each held name whose glue is served.

**Test.** `an_import_moves_them_in_small_steps_and_ends_as_if_it_had_taken_one`. Level 9 keeps the old rule, so the test shows the step of over 16 MiB too.
