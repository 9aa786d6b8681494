# Bug 777: an order from before the raise to level 8 undid a newer change

**Found by** a model that read the code and the manual.

**How it showed.** An `unlock` that was checked at level 7 undid a `lock` of level 8.

**Cause.** Only orders that the sites have checked carry what they replace, and lower levels bind fewer kinds. A left-over order looked like one that was proposed with `--unchecked`.

**Fix.** The raise notes the latest expiry that an earlier order can have. Up to that, an order of a kind that has a condition is refused without one, unless its nonce says that this is on purpose.
`propose` says so unless the sites have checked the order below level 8. A field of its own would have kept sites and approvers of 0.1.0 from decoding the order.

**Cost.** Orders that await submission at the raise must be proposed again, apart from `freeze` and [`thaw`](bug-1300-old-thaw-refused.md). For a week, `--unchecked` needs the new release.

**A thaw that is kept ready** had no condition, so a spare one ended a later freeze, also on real sites. The sites now bind it to the count of freezes that the next one will bring. With no freeze in force it changes nothing, and is not refused.
If two freezes are carried out first, it must be proposed again.

**What remains.** An unchecked order is approved to replace a state that does not exist yet. Let `unlock` be prepared, and `lock`, `unlock` and `lock` follow. Its bytes do not say for which lock it was meant. The same holds for a `thaw` without a condition.
Its proposer has not asked the sites, so it writes the same file whether the first `lock` and `unlock` came before the proposal or after it. In the first case the order must work, and in the second it must not.
Only the proposer's clock or word could tell the two apart. A clock would not do, since an order that is prepared ahead is meant to undo a newer one. Naming that one takes a new option, and orders without it would be as they are. Neither was built.

**Tests.** `an_order_that_was_checked_before_the_raise_undoes_no_later_one` was the expected failure. `a_thaw_that_is_kept_ready_ends_only_the_next_freeze` failed without its fix. `known_bug_777_an_unchecked_order_undoes_only_the_one_that_it_was_meant_for` shows the rest.

**Later.** Level 9 has [no unchecked orders](orders-bound-to-counts.md), which ends the rest.
