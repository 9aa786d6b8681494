# Bug 2210: a registrar that owned nothing aborted all replicas

**Found by** a model that wrote none of the code, on real processes. It is the rest of K57, which was known only as lost time.

**How it showed.** A registrar added and deleted the names that follow 30 providers in the NSEC3 chain, nine times a second. With `notify`, every replica grew by 90 MB a second, and all aborted within 40 s.

**Causes.** A name that comes or goes has the leaf before it copied, and that was charged only if both had the same owner. So one update could have 256 leaves of 500 kB rewritten.
And the versions that are kept for secondaries were bounded by their number of leaves.

**Fix.** At level 10 the sender's bucket pays for another owner's neighbour, once in a version and at an eighth of its size. That is a wait, and never a refusal. One update may have 5 MiB of such neighbours.
`ixfr_leaves` counts a leaf once more for each kilobyte.

| Option | Why not |
|---|---|
| Charge the whole size | A registrar could put its largest delegations before another's names, and hold that one to 60 updates a second. At an eighth it is 450, if all its neighbours are hostile |
| Charge only for providers | Two registrars could still have each other's delegations of 17 kB copied for nothing |
| Charge each update | A sound back end would pay many times for a copy that is made once |
| Keep the link out of a large leaf | It would end the cost, and change every proof and stored format |

The limit of 5 MiB is above what 256 ordinary delegations can have, so only providers get an update refused. The size leaves the signatures out, since replicas put those in at different times.

**Result.** The script's replicas stay at 229 MB. Its three updates behind 690 providers are refused.

**Tests.** `a_registrar_pays_for_the_providers_that_it_has_copied_and_one_update_copies_few` and `a_large_leaf_counts_as_many_towards_what_is_kept`.
