# Bug 2004: an emptied site fetches the zone twice, and fills its disk

**Open.** A model that wrote none of the code found it on real processes.

**How it showed.** With 2 million names and a disk of 1.6 times the state, a site started with an empty `data/`. Its disk was full within 15 s, and its replicas failed again and again for a minute or more. There were two triggers, each seen in two runs of two:

- Its network came up 15 s after its start.
- The cluster was in its first signing.

**Cause.** The candidate finds no source, so the warden revives the unfit replica, which may have the only copy (`on_no_source`). Its folder is empty, and nothing ends it when the peers appear. Both then fetch and store the whole zone.

**Fix to try.** End an unfit replica without a version of its own once the candidate reports that it is fetching.

**Test.** `known_bug_2004_a_replica_with_an_emptied_folder_ends_once_its_candidate_fetches`, on the warden's state machine. It shows that both run, and not the full disk.
