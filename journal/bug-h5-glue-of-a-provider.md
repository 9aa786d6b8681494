# Bug H5: 4,000 queries a second took a whole query thread

**Found by** a model that wrote none of the code.

**How it showed.** A name had 13 servers inside a provider of 900 hosts. Each referral to it took 0.7 ms, and under 2% of another client's queries were answered in time.

**Cause.** The answer read all of the provider's glue, twice for each server. A proof with that leaf also hashed all of its glue.

**Fix.** Each thread keeps a sorted list of where the hosts lie in the leaves of over 16 kB that it has read, and the hash of their glue: `zone/src/leaf/providers.rs`.
It finds a list by the leaf's hash, which the trie has at hand, so no version has to carry one over or drop it. An index inside the leaf would have changed the format, and every hash of level 9.

**Cost.** Eight bytes for each host and thread, and at most 8 MiB a thread. The first query after a change of the leaf reads it once. Smaller leaves are searched as before.

**Test.** `a_search_reads_only_the_records_of_its_host` and `answers_and_proofs_read_a_provider_once_for_each_change_of_it`.
