# The tests that were changed for release 0.3.0

A test that fails is not loosened. If it is wrong it is replaced with one as strict, and someone who did not make the change checks that. These checks were made by models, which read each diff.

## `sync`, orders and repeated updates

| Change | Verdict |
|---|---|
| The expected failures of bugs 627, 883, 1002, 1040, 1161 and 1426, the test of bug 1004, and one row about level 7 are removed | Sound. `sync` no longer runs below level 9 |
| `at_level_7_an_undo_takes_a_thiefs_glue_out...` is removed | **It was the only test of something that remains.** A registrar's key still cannot restore a name without a delegation, and must say so. It is back, with that key and the same assertions |
| The tests in `sync/tests/later.rs` and two nights of the lab's test pass a lag of zero | As strict. Without a margin only the count protects a name, and new tests cover the default |
| Two tests of backups append the line that takes hidden addresses for glue | As strict, with the same seeds. They append it always, so they would not show a refusal that is wrong |
| The lab's undo test leaves out the stamp's line, and the guard's test expects a key's number | As strict |
| The expected failures of bugs 777 and 1422 are turned round, and a spent `thaw` is refused | Stricter |
| The expected failure of bug 664, the test of orders from before level 8, the tests of the waiver and the uses of `--unchecked` are removed or become refusals | Sound. What they tested is gone, and stored orders are replayed by `old_orders.rs` |
| The simulator and `ticks.rs` bind their orders, and tests write whole replies for the parent's DS | As strict. The same orders are drawn. In `ticks.rs` the counts are worked out ahead, which no operator can do, but the block is the same |
| Five tests in the mempool and two at the guard that expected SERVFAIL or a mark are removed or turned round | Sound. They asserted the guess that caused bug 1541. `interop/repeats.rs` checks instead that each acknowledged change is in the zone |
| The test of bug 1541 is replaced | Stricter. The old one passed while the bug showed |
| `only_an_open_update_that_comes_to_this_site_alone_may_be_held_back` no longer runs at level 7 | As strict. Both of its outcomes for an expired update are still asserted |

Attacks on the real programs found four faults, which are fixed: [a handover cut delayed replies short](same-bytes-same-outcome.md#a-handover-cut-delayed-replies-short),
[`sync` ignored a damaged stamp](sync-by-counts.md), [`retire-key` overlooked an empty reply without a header](proof-of-the-parents-ds.md), and [errors repeated secrets of other forms](bug-671-secret-in-an-error.md).
The nightly script and the undo runbook worked word for word, also with a backup and a stamp of release 0.2.0. Backups, owners files, cluster files and proposals kept their owners, modes and ACLs, also through links.
