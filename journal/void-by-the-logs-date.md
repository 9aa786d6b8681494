# An order is void only by the log's date

**The problem.** `submit` said "is void" once the operator's clock was past the expiry and the sites knew of no decision. If the sites' clocks are behind, as in [bug 27](bug-27-expired-takes-effect.md), the order can still take effect.
It also said "void" of a file that only lacked an approval.

**The rule.** A site answers with the signed status 410 if one and the same state has no decision on the order, and a reckoned date past its expiry. `submit` says "void" only on f + 1 of those, and otherwise "unknown".
An order to take the date back is judged by the odometer, since a log that is a year ahead waits for just that order.

| Option | Why not |
|---|---|
| The date in the signed status | It is that of the last executed block, which follows a step of the clocks. And it is another request than the one for the decision, so a block can lie between them. |
| The date by which execution judges expiry | It includes a jump that the sites may yet refute. |
| The settled date, which leaves out a week's power cuts | It would also hold after `take-date-back`. But after a cut of two hours, each verdict would come two hours late for a week. |
| Handing the order in anyway | It would turn an "unknown" into "done" against its approvers' wish, if the operator's clock is the right one. |

**Elsewhere.** `approve` said that an expired order "never will" get into a block, and now speaks only of its own clock. `septet update` already says "unknown" for an update whose time is over.

**Tests.** `an_order_is_void_only_once_no_block_can_take_it` has the scene of bug 27, and `an_order_that_has_expired_only_by_the_operators_clock_is_not_called_void` runs `submit` under a clock that is two hours ahead.
