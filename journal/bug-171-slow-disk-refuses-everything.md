# Bug 171: a site whose disk is slower than the others' refuses every query

**Open.** No answer is wrong, and the other sites serve. It breaks D7 of [the list of promises](../docs/promise-list.md), where a slow disk is no fault.
SECURITY.md says only that such a site's queries wait for a round trip.

**How it showed.** At the end of `power-cuts.py` in [the promise check](promise-check.md), at 8d60625 with seed 9440237, site 3 did not show 2,326 saved updates in ten tries over 10 s.
Sites 1 and 2 had shown them all, and the script ended before it asked the rest. The log of site 3 shows that it began epochs up to 0.8 s after the others, and had no lease for most of that time. The script gives sites slow disks at random, and does not record which.

A copy of the script then gave site 3 a slow disk on purpose, and asked each site for one settled name for 32 s. All sites were on one machine, with no delay between them. Each figure is one run, and no other site refused a query.

| Site 3's flushes, on average | Other conditions | Updates a second | Refused by site 3 |
|---|---|--:|--:|
| 15 ms for all files | | 40 | 1,511 of 1,511 |
| 15 ms for all files | | 10 | 1,087 of 1,093 |
| 20 ms for the journal of votes | Two others take 400 ms for `steps/`, and each site recovers every 6 s | 40 | 939 of 962 |
| 40 ms for `blocks/` | Once alone, and once with those conditions | 40 | None |
| 400 ms for `steps/` | The same | 40 | None |

**Cause.** It was not followed into the code. Five sites with fast disks need not wait for a sixth, so they can finish views faster than it flushes its votes. It seems to trail them until it can no longer fence what their grants require.
A site without a lease must refuse while the others save updates ([bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)). Longer links slow the views down, so it should then take a slower disk.
The figures are from before [the fix of bug 94](bug-94-cold-candidate-erases-a-history.md), which adds a flush to each stored batch.

**Test.** `known_bug_171_a_site_with_a_slow_disk_refuses_no_query`, in the simulator, with 25 ms between the sites and flushes of 100 to 200 ms. Its control has the usual disk. No fix was tried.
