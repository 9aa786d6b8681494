# Bug 46: a slow transfer never ended, and a returning site needed the memory of two zones

**How it showed.** With a transfer that took longer than a refresh period, under steady updates, a site fetched eight times the zone and stored
nothing (`never-catches-up.py`). A site that returned after two minutes took the memory of two zones, and aborted without it (`returning-site-memory.py`).

**Cause.** An attempt is for one version, and ends when its sources are replaced. The next attempt kept only the chunks of 256 kB that had not
changed at all, and under load that is none. Each chunk also replaced its whole subtree in memory, while the old version was still held.

**Fix.** For a part of which it has an older form, the replica sends a digest of 8 bytes for each entry, and gets only the entries that differ, as
with rsync. It applies them to its own trie, so unchanged buckets stay shared, and checks the result against the sealed hash as before. Following the
steps during a transfer would have been no cure: a step cannot be checked against a trie that is incomplete.

**Test.** `a_replica_whose_every_chunk_has_changed_fetches_and_stores_only_the_changes`, in `replica/src/sync/tests.rs`, failed without the fix.
In `never-catches-up.py` the site now catches up with one attempt, of 2 MB. A transfer onto an empty disk that outlasts several periods was not run.

**Still open.** The memory is only partly mended. In `returning-site-memory.py`, where a quarter of a zone of 195 MB changes, the returning replica's peak fell from
789 to 628 MB, against 350 MB for a plain restart. Under that script's limit on address space, processes still abort until a cold candidate takes over. The
rest is probably the transfer's threads, and the copies that are made of the difference, of up to 48 MB, when it is stored. And a replica keeps its old version during
a transfer, so one whose every leaf has changed still holds two zones. Dropping that version first was not tried.
`known_bug_46_a_replica_whose_every_leaf_has_changed_needs_the_memory_of_one_zone` shows it.

**Cost.** A new request and reply at the transfer port. Both ends hash each such part once more. This was not run with a zone of 6 GB.

## An attempt to break it

An independent reviewer read the patch's code for a hostile source and a hostile asker, ran nothing, and found no fault. What a patch gives is checked against the sealed hash, positions that are false or out of order only
spoil that hash, and the chunk is bounded like any other. An asker can have a source hash one chunk for each request, on a thread of low priority, within its address's ration of requests.
