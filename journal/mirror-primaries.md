# An hour of IXFR from a mirror

A replica keeps whole versions for IXFR: 30 s of serials, and the last 64 that it has sent. A kept version holds the old copy of each changed leaf and of its neighbours,
up to 16 KB for each leaf. An hour at 300 updates a second would be a second zone, and every replacement would lose it.

| Option | Why not |
|---|---|
| Keep only the last version sent to each secondary | A secondary that changes its primary gets the whole zone |
| Keep each step as IXFR records | Nothing can check them, so a process that is broken into could poison its successors and their secondaries |
| **An undo log of leaves, with each serial's seal** | An IXFR first has to rebuild the old version |

The rebuilt version is checked against its seal, and then the replica's own code makes the IXFR from the two versions. So a successor need not trust the log that it takes over.

At 300 updates a second the log grew by 168 KB a second, or 600 MB an hour (`experiments/mirrors/run primaries`, over 80 s). So the default of 1,500 MB should hold over two hours.
An hour's updates, 1,080,000, were also sent in seven minutes, to 50,000 delegations. They made 5,634 serials, fewer than an hour would. The mirror grew by 1.1 GB, the larger zone included.
It then gave `dig` an IXFR from the first serial: 488 MB in 18 s, for which it took 210 MB more.

The first run also showed what the tests had missed: a successor threw away all that it had inherited when it recorded its own first version.

Two gaps showed while this was designed:

- Secondaries go on fetching from the old process while the new one loads. So the old one keeps sending entries until they meet the new one's own.
- A replica exposes only the newest of the versions that it stores together, and another site may expose one that it passed over. So a replica also sends its mirrors the sealed
  versions of the last 24 blocks.

## Bug 386

NSD 4.6.1 with two primaries and four notifiers kept falling back to AXFR. The first guess was that one primary lacked the other's serials. But all those transfers came from one primary,
and NSD's log shows that it applied them. It took serials 725 and 726 in the same second, served 726, and then declared 725 failed. Four notifiers cause such pairs all the time.

| In 90 s, with mirrors replaced every 40 s | AXFRs, with the first | "update failed" |
|---|--:|--:|
| At first | 16 | 18 |
| Each IXFR waits for the next full second, and the inherited log is kept | 1 | 1 |

The two changes were not measured apart, but the lost log can explain only the AXFRs at four replacements. The one failure left came when NSD applied three transfers of different seconds in one reload,
so the pairs are not the whole cause. NSD went on by IXFR.

A pause for each secondary would cost nothing with one notifier, but two primaries cannot share it. The date needs no state. It delays an IXFR by half a second on average, at sites too.
