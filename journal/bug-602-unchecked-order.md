# Bug 602: `propose` wrote an order that no site had checked

**Who found it.** Models that tested the orders, while they showed bugs 600 and 601.

**How it showed.** When the sites were down, or the operator's machine was not in `export_to`, `propose` warned and exited with 0. The order was bound to nothing, so it could undo a newer change. After a preview had aborted every replica, it wrote the very order that would end the cluster.

**Cause.** No answer was treated like `--unchecked`.

**The fix.** It fails and writes nothing, unless `--unchecked` is given. Freezing, thawing and taking the date back replace nothing, and are written without a preview as before.

**Cost.** Whoever proposes on a machine that cannot reach the sites must add the option.

**Test.** `no_order_is_written_unchecked_unless_that_is_asked_for`.
