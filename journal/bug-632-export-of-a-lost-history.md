# Bug 632: `export`, `sync` and a guard's AXFR took a lost history for the current zone

**Found by** a model that tested the clients.

**How it showed.** After a rollback one honest site stayed forked. All three fetched its zone, without a warning, and so lacked updates that had been saved since.

**Cause.** The client asked the highest site first, and compared only heights. The fences of three sites thus vouched for any higher seal, of any history.

**Fix.** `client/src/current.rs` has the one test. Three sites with a lease each sign a fence and their newest seal, with the client's nonce. The source then shows a later seal, whose
pauses must agree with theirs. The version must lie between those seals, by height and by date.

| Option | |
|---|---|
| A forked site refuses to export | A hostile one would not |
| Compare the version's own pauses | Exact, but sites of 0.1.0 do not send them with the zone, so a second test would be needed beside it |
| Compare only the source's newest seal | A liar shows a present seal, and sends a lost zone |
| **That, and the version between two seals** | Works with every release. An honest forked site fails by its pauses, and a liar by the date |

**At level 7** a liar passes with a lost version whose height and date both fall within the export's own few moments. That takes a cluster that was restored with its clocks set back to those dates.
So new sites send the version's own pauses in a header of the export, which old clients ignore. At level 8 every site does, and no later seal counts any more.

**Cost.** One more small request, and two with a site of 0.1.0.

**Tests.** `a_history_that_a_rollback_has_lost_is_not_taken_for_the_present_one` and `nor_is_a_lost_version_whose_height_and_date_fit_the_present_history`.

`known_bug_632_nor_at_level_7` shows what remains below level 8.

**Closed.** What remained needed a site of release 0.1.0, and a release now [speaks one protocol](one-protocol.md). The code and the tests for that case are gone.
