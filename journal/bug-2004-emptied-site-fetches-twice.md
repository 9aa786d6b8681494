# Bug 2004: an emptied site fetches the zone twice, and fills its disk

A model that wrote none of the code found it on real processes.

**How it showed.** With 2 million names and a disk of 1.6 times the state, a site started with an empty `data/`. Its disk was full within 15 s, and its replicas failed again and again for a minute or more. There were two triggers, each seen in two runs of two:

- Its network came up 15 s after its start.
- The cluster was in its first signing.

**Cause.** The candidate finds no source, so the warden revives the unfit replica, which may have the only copy (`on_no_source`). Its folder is empty, and nothing ends it when the peers appear. Both then fetch and store the whole zone.

**Fix.** The warden ends an unfit replica that has found no version, as soon as a part of one has reached the candidate. If the site needs that replica for a rejoin, it inherits the candidate's version.

The first idea was to go by any report of fetching. But a candidate makes that report while it has no source too, and the replica may still be loading the only copy.

**Test.** `a_replica_with_an_emptied_folder_ends_once_its_candidate_fetches` was the expected failure, and now also has those two cases. The first trigger passes on real processes. With the second, only the candidate fetches, but it met [bug 2185](bug-2185-fetch-in-the-first-signing-fills-the-disk.md).
