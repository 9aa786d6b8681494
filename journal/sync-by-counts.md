# `sync` goes by counts, and dates only add reasons to skip

**The problem.** Seven fixes (620, 882, 883, 1002, 1161, 1421, 1426) had each added a case, and `sync` could still undo a saved update under default settings. Models that reviewed release 0.2.0 found three ways:

| Way | Cause |
|---|---|
| With an export, after the log's date had gone back by 25 s, it deleted a later name and exited with 0 | An export had no count, so its date was compared. Clocks can be set back, and a leader may shift a date by 10 s |
| The nightly script undid updates that were saved just before its stamp | The dump lacked an open transaction, or came from a replica that lagged |
| Bug 1426: an order for a host, or any update between the parts of a large change, was overwritten | Those had no `untouched-since` |

Reading the code for the first showed a fourth. If a name's page had been dropped and over 250,000 changes had followed the stamp, a date alone declared the name unchanged.

**The rule.** A name is written only if the count proves that nothing touched it after the stamp, and it is written in one update. `history::Since` has no form without a count. The plan and the prerequisite share one test for dropped pages.

## Options

No option differs in speed, so none was timed.

| Question | Option | Verdict |
|---|---|---|
| An export's count | A stamp, taken before the fetch | Chosen. It needs no new message. It costs one download of the history, and a name that changes between the two is skipped once |
| | The exact count, proven in the reply with the zone | Better by those two costs, but a new wire format. Not built |
| When the export gets it | Always | Wrong: an unproven export can be older than the stamp, or of a lost history. Only a current version at or above the stamp's height gets one |
| Telling it from an appended stamp | By its place in the file | Files may be sorted |
| | A field in the version line | Release 0.2.0 would refuse such a backup |
| | A further word that names the export's root | Chosen. Older readers ignore it |
| Several stamps | The one with the lowest date, as before | Its count need not be the lowest. Each of the two is now the lowest of all |
| A lagging dump | `stamp` waits | It delays every script by the margin, and cannot be changed once the dump is made |
| | `sync` skips the five minutes before the stamp | Chosen. Those names wait for the next run |
| The margin for an export | Five minutes too | An export cannot lack a change from before its stamp. The margin would only hold up an edited export, so its default is zero. An undo ignores both stamp and margin |
| The margin for `sync`'s own writes | Exempt them | The history names only the registrar, whose key the back end shares. And the earlier run may have had the newer dump. They count like any other |
| A large change | Give each part the count after the one before | The sender does not learn that count, and any guess lets another's update through. Such a change is skipped, unless later changes are to be undone |

The third case of 1426, a registrar's deletion of a free name that is to be another's, is no fault: it has changed nothing, and gives no claim.

**A damaged stamp was ignored.** A tester removed the last character of a file's stamp and appended a newer one, and `sync` undid 11 saved updates. A stamp that cannot be read now makes the file count as one without any.
The same runs found nothing else: 120 names were touched before and during each of 14 runs, with scripts' stamps, exports' stamps, appended stamps, a site that replayed old replies and a site that was killed.

**What it costs.** Exports of 0.2.0 and very large hosters need `--undo-later-changes`. Above about 800 changed names a second (250,000 in 300 s) the history is shorter than the margin, and all differences are only listed.

**What remains.** A rollback sets the count back. A stamp whose count the cluster has not reached counts as zero. Once the new history has passed that count, only the date protects the changes between, so write new files after a rollback.
The margin is a matter of dates by its nature. A dump that lags by more than it is still undone.

**Tests.** `sync/tests/races.rs` draws updates, orders and block dates before and after the stamp, the fetch, the proof and each write, and keeps its own list of touched names. It also demands that every planned write of an untouched name succeeds.
Its first form set dates back by minutes, which only made its updates expire. It fails if the count is ignored, and if hosts lack their prerequisite.
`later.rs` has the margin, old exports with appended stamps, and the large change. The lab runs the manual's script with and without the margin.

## A dump that lags has no further fix (K3)

The idea was to let the dump carry the cluster's count, so that no date is needed. The stamp is that count, and `sync` already trusts it alone with `--lag 0s`. What is missing is the database's word that the dump has all updates up to it.

Let a name get new servers, and let the stamp be taken an hour later. The dump has the old servers. Either it lags by over an hour, or the database has gone back to them and that update was lost on its way.
The files, the stamp and the chain are the same in both cases. `sync` must leave the name alone in the first, and exists to change it in the second. A longer margin only moves the hour.
So only the registry's own software can decide it, by storing a stamp once all earlier updates are committed, and dumping that. `sync` takes such a line as it is.

The case of a rollback [is fixed](bug-k10-stamp-of-a-lost-history.md).
