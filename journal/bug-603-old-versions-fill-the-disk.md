# Bug 603: versions that were kept for IXFR filled the disk

Found by a model that read how old versions are priced, and then ran one secondary beside 300 updates a second. With a state of 66 MiB, a disk of five states was full after 190 s: 125 MiB of deleted segments were still mapped.

**Cause.** A kept version was priced by its changed leaves. But it holds every segment that it lies in, and segments are rewritten long before many leaves have changed. The same was true of each other holder of an old version.

**Fix.** No holder keeps replaced segments for long, unless somebody is reading from it.

| Holder | Now |
|---|---|
| The versions that secondaries were given | An undo log of changed leaves. A version is rebuilt, and checked against its seal, when an IXFR starts from it |
| The version of the last tick, and the first versions of recent serials | Move into the new segments (`Trie::moved`) |
| A running transfer or export, and the fetch of a peer or a mirror | One budget for all (`Trie::is_over_budget`): replaced segments of 1¼ times the zone. The oldest reader is cut off |
| The connections of one peer (bug 773) | At most three versions for each site. One that was only shown as the newest is kept for 10 s |

Trimming the versions by pinned bytes was the suggested fix. A secondary would then get the whole zone after every round of rewriting. A time limit for readers would keep a slow site from ever fetching a busy zone, so a reader that is alone is never cut off.

**Cost.** Each IXFR rebuilds its starting version. A reader that is slower than the rewriting of the whole zone can be cut off by a second one.

**Left.** The other half of bug 773: one registrar can take all loans of memory for verdicts. That was [fixed later](bug-773-loans.md).

**Tests.** `the_versions_that_secondaries_were_given_keep_no_replaced_segment`, `of_two_readers_that_each_keep_a_whole_replaced_zone_the_older_must_give_up` and `a_peer_keeps_only_a_few_versions_in_memory_however_many_connections_it_has`.
