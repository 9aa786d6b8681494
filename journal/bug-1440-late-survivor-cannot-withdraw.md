# Bug 1440: a survivor that turned up was told to wait for a cluster that had ended

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** Four of seven sites had withdrawn, and a fifth turned up. `rescue withdraw --lost 6,7` refused, and advised to wait for the four.

**Cause.** Only the sites that were named as lost or hostile counted as gone.

**Fix.** So do those that report that they have withdrawn, and run no replica.

**Test.** lab: `a_survivor_that_turns_up_can_withdraw_beside_those_that_have`.

**Cost.** A hostile site can say that it has withdrawn. It then counts as if it had been named with `--hostile`.
