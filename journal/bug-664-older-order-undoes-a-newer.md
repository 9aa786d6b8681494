# Bug 664: an older order undid a newer one

**Who found it.** A model that tested suspected faults.

**How it showed.** An older, checked `set-foreign-keys` was submitted after a newer one, and removed that one's key.

**Cause.** The function that says what an order replaces ended in a wildcard. That also left out `thaw`, `reinstate`, `release`, `unlock`, `unreserve`, their opposites, and the orders of a rollover.

**Fix.** The wildcard is gone. Binding these orders to a value would not do, since one freeze looks like the next. So from level 8 on the books count them, and each is bound to the count of those that it would undo (`operators/switches.rs`).
`release` is also bound to the holds that updates have made. A `freeze`, and a `thaw` that is prepared beside it, stay unbound on purpose.

**Tests.** `an_order_that_was_left_over_undoes_no_later_one` and `a_release_lifts_no_hold_that_a_registrar_has_made_since`.

**Cost.** The books keep an entry for each name and kind of order. The commands of 0.1.0 bind these orders too, but word the condition as if it were about records (D67).

`known_bug_664_nor_at_level_7` shows what remains below level 8.
