# Bug 2100: a fresh freeze was refused if it was proposed without the sites

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** After a freeze and a thaw, `propose freeze` ran on a machine that could not reach the sites. The sites refused that order, and updates went on. Proposing it again gave the same result.

**Cause.** The fix of bug H18 took such a freeze to be as old as its expiry allows, which is a week. With the default lifetime of a day, every thaw of the last six days counted as later. So did the raise to level 10.

**Fix.** The command writes the time of proposing into ten of the nonce's 16 bytes, which the approvals cover and older releases ignore. The sites compare that with the last thaw. Approvers see the date, and `approve` refuses one that is over 5 minutes ahead.

**Not chosen.** A default lifetime of a week for such a freeze. It would not help with a shorter `--valid-for`, and a proposer's clock that is slightly ahead would make the order too long-lived.

**Limits.** A freeze can pass a thaw by as much as its proposer's clock is ahead, and is refused if that clock is behind the last thaw. A freeze from an older release has no date, and keeps the rule of the week. The older command cannot read that refusal, and says that the outcome is unknown.

**Tests.** ledger: `a_dated_freeze_is_refused_only_after_a_later_thaw`. The lab's test of proposals checks that the command dates a freeze, and that `approve` refuses a future date.
