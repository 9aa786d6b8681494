# Bug H6: a false table holds an export up

**Open.** A model that wrote none of the code found it on real processes. One site cost `export` 65 to 91 s of computing, although its turn is 20 s. The export then succeeded from another site.

**Cause.** `add_up` in `trie/download.rs` takes up to 160 hashes for each row of a table, before it can compare the root. A budget of hashes for each row would cure it, and has not been tried.

The same report had a false excerpt and a false testimony that exhausted the reader's memory. Changes after 82180db4 have ended both, and their scripts pass.

**Test.** `known_bug_h6_a_false_table_costs_a_few_hashes_for_each_row`.
