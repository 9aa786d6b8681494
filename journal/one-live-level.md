# One live level

## The problem

Release 0.2.0 could take updates at three levels, and a cluster stayed at its old one until two operators ordered more. That had three costs.

- 38 of the README's 96 known issues named an old level or an old program. Most said "until a cluster is raised to level 8".
- The product had 89 comparisons with a fixed level, 59 of them in the ledger. `Ledger::run` alone had nine, and two migrations.
- Each further change of execution would have kept one more old path alive, with its tests and its prose.

Yet an old folder needs little of that. Its sealed version must open. Its unsealed blocks must be executed by the old rules, since their updates may
have been acknowledged and another site may have sealed them. Its vote journal must go on under the old leader schedule. No *new* update needs an old rule.

## Where the old rules lie

| Option | Why not, or why |
|---|---|
| A frozen copy of the executor for levels 6 to 8 | The live code would have no trace of old levels. But the copy is the update path, the clock and the keys: about 4,000 lines, for some 35 differences. |
| A trait of rules, with the live ones as its defaults | It moves the live rules away from the code that they belong to, and puts a dynamic call into each update. |
| One table of named features, and `level.has(Feature::X)` | That is a comparison under another name, and the old rules' bodies stay in the live code. |
| **A function in `legacy/` for each difference** | The live code calls it first, and gets `None` or `false` at the live level. The old body and its explanation lie in `legacy/`. |

The last one was built. The live rule is what remains without the lines that name `legacy`, and a test fails if another file of the ledger names an old level.
Many differences are a step that an old level skips, and for those the function is only a named comparison. That is the weak side of this choice: about thirty such lines remain in the live code.

Before any test was changed, the ledger's 321 tests were run on the moved code. They compare the levels case by case, and include the recorded logs. All passed but the one that reached an unknown level by an order.
Then the cases for old levels were deleted. What guards the old rules now is the recorded logs of three releases, and the tests of the raise, which set their scenes at levels 6 and 7.

Two things did not move as planned.

- **Half of the repair is a live rule.** A cluster that began at level 8 ran the repair in its first version, and that is what served the glue of imported holds and trimmed the lists of hosts.
  So those parts became `import.rs`, which the repair calls too. The first guess, that `mend.rs` could move whole, would have left new clusters without them.
- **The rebuilding of the tree of names stays in the zone crate**, as `draft/legacy.rs`. It needs the draft's private edits, and to publish those for one caller would be worse.

## Who decides the raise, and when

The first design came from a review. Leaders propose a raise, voters refuse every update until it is executed, and the raise ends the consensus epoch, so that voters know an epoch's level.
For a cluster whose raise is barred, voters would also have had to know the listed names. But ordering runs ahead of execution, so a voter does not know the state before the block that it judges.

What was built turns the order round: **the raise comes first in its block, and a block with an update or an order must have it.** Then

- a voter needs no state but "have I executed the raise?". If not, it accepts a block with changes only if that has the raise. Otherwise it waits, since the leader may be ahead;
- no update is turned away. It waits in the pool like any other, and rides in the block of the raise, by the new rules;
- an order to take the date back still works, although the log may have no block without it. Under the first design the raise and that order would have waited for each other;
- no epoch ends. Leases, pledges, rejoin and the rescue all take a new epoch for new voting keys, and an epoch with the same keys would have been a new case for each.
  A later level that changes ordering will need that, and must add it.

Votes to finalize do not look at a block's contents, so a block that the old release has notarized still becomes final.

The raise is a notice with a statement that no earlier release can decode, so no stored block has one. It is unsigned. A signature would prove nothing that the five votes do not,
and one constant notice lets a leader see that an ancestor has it already.

Two traps were found on the way.

- **A raise to a later level must not be ignored.** A hostile leader could put "raise to 10" into a block. This release would pass over it, and the next would replay that block and raise the level, and so reach another root.
  Voters therefore refuse any raise but that to their own level. A replica that finds a later one in its store stops there, and reports `unknown-level`. This is all that is left of voting beside an unknown level.
- **An early raise would darken the zone.** Between the two groups of an upgrade, four new sites vote for one block and cannot finalize it. To answer in that outage, each must execute it, which from level 6 takes seconds.
  So a leader proposes an otherwise empty raise only while it holds a lease, which shows a quorum of its own release.

## When old data bars it

Level 7 can leave one delegation below another, and no repair may choose between two registered names. The raise then writes the pairs into the books, and the level stays 7.
Execution gives no outcome to an update or an order for any other name. That rule is safe for replay, because no earlier release has written such a list. Admission uses the same function to tell the sender.

A further raise reads the zone again only when no listed pair stands, which takes a few lookups to check. Otherwise a hostile leader could have every block read the whole zone.
The list has at most 256 pairs, and the next raise finds the rest.

A refusal as "frozen" was considered for the other updates. It needs no change to admission, but it is final, and names the wrong cause.

## What the raise costs

Bug 611 had measured 1.4 to 2.1 s for 1.1 million names from level 6, and 0.13 s from level 7. So the first guess, that reading the zone is what costs, was wrong: a pass takes about 0.03 s for a million leaves on four cores.
The time goes into the census, which writes an entry for each name server that serves other delegations.

`examples/raise-cost.rs` imports a zone, signs it with blank signatures at each old level, and times the block of the raise. Each delegation has two name servers inside the zone, which is the worst case.
One delegation in `EVERY` has their glue. The figures are seconds of execution plus assembly, from one run each, in the `quick` profile on four cores of a machine that other builds kept busy.

| Delegations | `EVERY` | Hosts that others use | From 6, census sorted on one core | From 6 | From 7 | From 8 |
|--:|--:|--:|--:|--:|--:|--:|
| 1,000,000 | 20 | 100,000 | 0.72 + 0.04 | 0.43 + 0.04 | 0.06 | under 0.001 |
| 1,000,000 | 2 | 1,000,000 | 1.59 + 0.36 | 1.27 + 0.36 | 0.07 | under 0.001 |
| 4,000,000 | 20 | 400,000 | | 1.92 + 0.15 | 0.30 | under 0.001 |
| 4,000,000 | 2 | 4,000,000 | | 6.36 + 1.50 | 0.36 | under 0.001 |

All columns have the passes in 256 parts on all cores. The step from the first to the second also writes each entry without reading it first. The code of 0.2.0 was not run on these zones.
The last row adds 112 MB to the books, and the time to store that is not in the figure.

To prepare the counts in the background was not built. They would have to be kept current through the stored blocks, and a site that restarts would lose them. Only a cluster of commit 9c93cd50 with millions of distinct sibling hosts would gain.

## Adding to it

Until level 9 is released, a change that needs something of old data adds a line to `to_level_9`. `Draft::read_in_parts` gives it a pass on all cores. If it changes the zone, `may_mend` must say so.
After the release, the next change adds `to_level_10`, and `run` must then stop at the level that the block names.
