# Bug H18: an older order takes effect after a newer one

**Open.** A model that wrote none of the code found it on real processes. Each scene showed in three runs of three.

| The order that was kept | The newer orders | What it then did |
|---|---|---|
| Delete the NS records | `lock`, or new glue | It deleted the delegation |
| `move --to-nobody` | Records below the name came and went | It freed the name |
| `freeze` | `freeze` and `thaw` | It stopped updates |
| `thaw` | `freeze` | It ended that freeze |

**Cause.** These orders watch too few [counts](orders-bound-to-counts.md) (`operators/counts.rs`). The last two rows were chosen on purpose, so that both orders can be kept ready.

**Fix to try,** at a new level. Count all orders at or below each name, and bind deleting and freeing to that count. Bind a freeze to the count of thaws, and a thaw to a freeze in force.

**Tests.** `known_bug_h18_an_older_order_deletes_or_frees_no_name_after_a_newer_one_about_it` and `known_bug_h18_a_kept_freeze_or_thaw_undoes_no_later_order`.
