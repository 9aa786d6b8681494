# One pacemaker without I/O

Figures are from `septet-lab sim`, in virtual time, one run each. [view-timer](view-timer.md) has the reasons for the rules.

This is the pacemaker for rotating leaders. [The stable leader](stable-leader.md) has since replaced most of its rules, and the bug below with them.

## The problem

Ten files in `replica/src/consensus` decided when to give a view up. They shared a dozen locks, the voter reached into the back-off at four places, and a test of a timeout needed a runtime and a whole replica.
The view in progress, the block last accepted and the block last reviewed each had one slot, which a leader that proposes ahead would overwrite.

## The design

`protocol/src/pacemaker` is one state machine. `step` takes an event of a view, `report` takes what heartbeats and the probe of the disk show, and `verdict` says until when to wait, or why to nullify.
A deadline is a base, an extension and a pause. Each view has a record in a table, and each event names its view and, where it matters, its leader.
The six detectors became one table of sites (`detector.rs`) and one of their progress in an epoch (`views.rs`), with one function that says whether a site is suspected.

In the replica, `timer.rs` feeds it and sleeps, and `health.rs` holds its one lock and probes the disk. The silence of links is read when a verdict is asked for, since an event for each message would take that lock on the hottest path.

**The rules are the same as before.** The move made them one machine, and did not make them fewer.

## Before and after

Each run has `--seed 1 --measure`. All ten have the same fingerprint before and after the move, and so the same figures, in ms.

| Scene | Median | p99 | Slowest |
|---|--:|--:|--:|
| The map, a recovery every 3 s | 590 | 768 | 769 |
| The map, sites 1 and 2 killed for 6 s | 699 | 1,185 | 1,243 |
| The map, slow disks at sites 4 and 5 for 6 s | 681 | 1,493 | 1,535 |
| The map, flushes of 100 ms at sites 1 and 2 | 752 | 1,154 | 1,183 |
| The map, sites 1 and 2 `grind` | 932 | 1,927 | 1,952 |
| The map, sites 3 and 7 `slow-leader,withhold` | 630 | 1,683 | 1,753 |
| The map, 1% loss | 755 | 1,272 | 1,338 |
| D = 100, 1% loss and two `grind` | 1,364 | 3,402 | 3,492 |
| D = 25, three slow disks for 8 s | 2,508 | 8,638 | 8,695 |
| D = 25, one site cut off for 6 s beside two `grind` | 1,133 | 6,446 | 6,495 |

## A bug that the move found

The table was measured with the pacemaker on the uptime. Of the seeds 0 to 7, all but seed 0 then kept their fingerprints. The leader of a cluster's first view was charged the whole reading of the clock, and the timers' clock begins at a year.
Its average then stayed above all others for about 70 laps, and raised the median against which leaders are judged. With the year added back, seed 0 had its old fingerprint, so the pacemaker now runs on the timers' clock.

The fix is to skip view 1 in `turn_ended`. We tried it, blamed it for a failure of `slow_leaders_lose_their_turns_at_the_default_timeouts`, and took it back. That was wrong: the test fails alike without the fix, and without the pacemaker.
The other 19 simulated tests that we ran passed with the fix. It stayed out so that this move changed no behaviour, and came with the fix of [bug 1777](bug-1777-slow-leader-keeps-its-turns.md).
`the_time_before_the_first_view_is_charged_to_nobody` tests it.

## One rule for recoveries, which was not taken

Three rules take the back-off back: a return by heartbeats, a return by votes, and the end of a slowness. [`one-rule.patch`](../experiments/one-recovery-rule/one-rule.patch) has one in their place.
A site is impaired while it is silent, far behind, slow or without a vote for a lap. It has recovered when that has lasted 0.9 s, and it and a quorum are well. That counts four times for each site, so hostile sites get 8 resets for each finalization, and not 16.

We ran the ten scenes above, and 16 more with three faults or with loss. In 24 the fingerprint stayed, and in one more the figures did. In the last the slowest update took 9,822 ms, against 9,694
(`--seed 2 --measure --delays deploy/world.csv --updates 10 --seconds 14 --kill 1@1 --back-after 8 --hostile 3=grind --hostile 7=grind`).
We guessed that the 300 ms for which a site must be well were the cause, and dropped them for sites that had only been absent. The run did not change, so the cause is unknown.
These scenes seldom reach the rule, and neither the fault tests nor the patch's own unit tests were run with it. It is worth another try when the back-off is rebuilt for terms.

That scene also leaves 12 to 24 of 140 updates unsaved after 10 s in each of four seeds, with either rule. It has three faults.

## What a stable leader must still change

In `protocol/src/pacemaker`:

| File | Assumption |
|---|---|
| `views.rs`, `turns_between` | Each view is one leader's turn. `is_idle`, `fit`, `Event::OutOfMemory` and the return by votes count through it. After a jump of 2^20 views every site would seem to have returned |
| `views.rs`, `note_vote` and `nullified_by` | A vote more than one view behind the current one is stale. A vote to nullify a later view counts against this one, which votes ahead would trigger |
| `views.rs`, `REMEMBERED_VIEWS` | 256 records cover the open views, a round trip and the longest view. That is 3 s at 83 views a second |
| `mod.rs`, `enter` | A deadline counts from entering the view. No event tells of an update that was passed on, and `Verdict` cannot quit a term |
| `mod.rs`, `verdict` | A suspected leader loses only the view whose proposal is awaited |
| `backoff.rs` | The last n views have f + 1 different leaders. Under one leader the back-off never grows |
| `throttle.rs` | `FREE_VIEWS`, `RECENT_VIEWS` (8, below a window of 32, so returns would never be renewed) and `PROMPT_VIEWS` count views. `PERIOD` takes four views for four leaders. `finalization_needed` subtracts view numbers, so a term's first blocks would have to be small |
| `detector.rs`, `own_votes_are_late` | f + 1 blocks in a row include an honest leader's |
| `reputation.rs` | Views end one after another, 2f + 1 leaders have records, and accusations travel in the accuser's own blocks |

In `replica/src/consensus`:

| File | Assumption |
|---|---|
| `timer.rs`, `expiry` | Only the engine's current view is entered and timed. The pacemaker can time more |
| `timer.rs`, `proposal_time` | A leader waits for the pace, or idles, in each view |
| `simplex/mod.rs` | The engine has two timeouts, told apart by their length. A stall timeout is a third, and must exceed both |
| `leaders.rs` | `Terms::rotating()`, and a leader for each view from the schedule |
| `application.rs` | `unreviewed` is one slot. `Plan` is ignored. `accept` rehearses only a block whose parent is one view back. `forward` stops two views behind a finalization. `review` and `has_room_for` give each leader one capacity. `MAX_UNSEALED_BLOCKS` is 256 |
| `votes.rs` | Votes come at most two views ahead, and 8 views are remembered |
| `horizon.rs` | `NEAR_VIEWS` is 8, so each new term is a leap. A certificate shows that its sender has left the view, which a nullification ahead does not |
| `observer.rs` | `MAX_VOTES` is 4 for each voter |
| `blocks.rs` | One outline for each leader, and `RETAINED_BLOCKS` is 64 |
| `mod.rs` | `view_retention` and `MAILBOX_SIZE` are 8 |
