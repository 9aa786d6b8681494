# Bug H1: deleting neighbours in the NSEC3 chain aborted every replica

**Found by** a model that wrote none of the code.

**How it showed.** A registrar deleted 9,000 names that follow each other in the chain, in a packed zone. Replicas ran out of memory, and again at each restart. Plain deletions in an export's order stalled updates for 20 s.

**Cause.** The search for a name's predecessor walked back over every deletion that was not signed yet. Each step unpacked a leaf, and the trie kept the copy. So k neighbours took about k² copies.

A second square hid beside it. Mending the chain copied the predecessor twice for each name that came or went, before it dropped the repeats. 300 names behind one provider copied that provider 600 times.

**Fix.** `Overlay::key_before` searches by key, and unpacks nothing. After 16 rows it asks a table that has each row's answer. That table is made in one pass, and only when a search needs it.
Mending finds all predecessors first, and reads each once. No block's result changes, so this holds for stored blocks of every level.
A cluster that commit 82180db4 had left dark served and took updates 5 s after the upgrade, with all 9,000 names deleted.

**What was not chosen.** One copy for each key in the arena would have ended the abort and left the square in time. The chain's own links can also answer the search, but only for a zone, and the table is checked against the overlay's plain model.

**Cost.** 21 bytes for each unsigned edit, while a search has needed the table.

**Test.** `work::neighbours_that_go_and_names_that_come_into_their_gap` and `work::names_that_come_and_go_behind_a_large_provider` count reads and allocated bytes at two sizes.
`a_search_passes_over_runs_of_deletions_that_are_open_committed_or_in_the_base` checks the answers.
