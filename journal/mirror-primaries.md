# An hour of IXFR from a mirror

A replica keeps whole versions for IXFR: 30 s of serials, and the last 64 that it has sent. A kept version holds the old copy of each changed leaf and of its neighbours,
up to 16 KB for each leaf. An hour at 300 updates a second would be a second zone, and every replacement would lose it.

| Option | Why not |
|---|---|
| Keep only the last version sent to each secondary | A secondary that changes its primary gets the whole zone |
| Keep each step as IXFR records | Nothing can check them, so a process that is broken into could poison its successors and their secondaries |
| **An undo log of leaves, with each serial's seal** | An IXFR first has to rebuild the old version |

The rebuilt version is checked against its seal, and then the replica's own code makes the IXFR from the two versions. So the log can be taken over on trust from nobody.

MEMORY

Two gaps showed while this was designed:

- Secondaries go on fetching from the old process while the new one loads. So the old one keeps sending entries until they meet the new one's own.
- A replica exposes only the newest of the versions that it stores together, and another site may expose one that it passed over. So a replica also sends its mirrors the sealed
  versions of the last 24 blocks.

## Bug 386

NSD386
