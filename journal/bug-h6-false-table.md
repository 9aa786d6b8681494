# Bug H6: a false table held an export up

**Found by** a model that wrote none of the code, on real processes. One site cost `export` 65 to 91 s of computing, although its turn is 20 s. The export then succeeded from another site.

**Cause.** `add_up` in `trie/download.rs` took up to 160 hashes for each row of a table, before it could compare the root.

**Fix.** A table has a budget of empty prefixes, each of which costs a hash: twelve for each row, and a million besides. The longest false table now costs a twelfth of what it did.

**Why not fewer.** An honest table that went over the budget could never be fetched, which is far worse than a delay. The books' keys are no hashes, and the million is for them.
In the zone, someone could search for pairs of large delegations whose hashes share a long prefix. Each pair brings 24 more with its two rows, and takes 256 kB.

The same report had a false excerpt and a false testimony that exhausted the reader's memory. Changes after 82180db4 have ended both, and their scripts pass.

**Tests.** `a_false_table_costs_a_few_hashes_for_each_row` was an expected failure, and has the same limit with a longer table. `large_entries_whose_keys_differ_only_in_the_last_bit_are_taken` holds the other side.
