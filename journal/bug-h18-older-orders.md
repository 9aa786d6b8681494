# Bug H18: an older order took effect after a newer one

**Found by** a model that wrote none of the code, on real processes. Each scene showed in three runs of three.

| The order that was kept | The newer orders | What it then did |
|---|---|---|
| Delete the NS records | `lock`, or new glue | It deleted the delegation |
| `move --to-nobody` | Records below the name came and went | It freed the name |
| `freeze` | `freeze` and `thaw` | It stopped updates |
| `thaw` | `freeze` | It ended that freeze |

**Cause.** An order was bound to the [counts](orders-bound-to-counts.md) of what it overwrites, and not to those of orders whose purpose it defeats. The last two rows were chosen on purpose, so that both orders could be kept ready.

**Fix,** at level 10 (`operators/counts.rs`).

- An order that deletes records or frees a name watches the owner, the holds, the lock, the reservation and the NS records of its name and of each above it.
  If it deletes NS records or frees the name, it also watches a new count of all orders about what is inside. Any `set-records` watches the locks.
- Thaws are counted. A freeze watches that count, and a thaw watches the freezes so far, and no longer the next one.
- A freeze that is proposed while the sites are down can have no count. No order lives for over a week, so it was approved in the week before its expiry. It is refused if the last thaw is that recent.
  The raise counts as a thaw if the old books show that there may have been one. Levels 6 and 7 noted none. [Bug 2100](bug-2100-fresh-freeze-is-refused.md) later gave such a freeze a date.

| Option | Why not |
|---|---|
| One count for all orders at a name | `hold` and `lock`, or A and AAAA, could no longer await approval together. A list of 5 million names would also take a second entry for each |
| Refuse to propose a freeze without the sites | That may be just the emergency |
| Bind such a freeze to zero thaws | It would be useless for ever after the first thaw, and nobody would know until it was needed |
| Put the date of the proposal into it | Sites of 0.3.0 could not read it, and the new command must work with them |
| Refuse to propose a thaw when nothing is frozen | Scripts may thaw without looking |

**Cost.** A `set-records` adds an entry of 24 bytes to the books for its name and each above it, once. Updates cost nothing more. A thaw cannot be kept ready.
Pending orders of these kinds must be proposed again after the upgrade, and an order that deletes old glue only after the new NS records are set.
A freeze without a count goes by dates, so it can pass a thaw at which the log's date was far behind, and is refused after one at which it was ahead.

**Tests.** `an_older_order_deletes_or_frees_no_name_after_a_newer_one_about_it` and `a_kept_freeze_or_thaw_undoes_no_later_order` were expected failures, and have more scenes now.
`a_freeze_without_counts_is_refused_if_it_may_be_older_than_a_thaw` is new.
