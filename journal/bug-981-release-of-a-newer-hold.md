# Bug 981: an older `release` lifted a newer hold

**Found by** a model that tested the fixes of keys and orders.

**How it showed.** A registrar lifted its hold after the order was proposed, and set it again. The order then released the name.

**Cause.** It was bound to which holds the name had, and one looks like another.

**Fix.** It is also bound to the history's last change of the holds. An order that was checked before the raise to level 8 stays unbound (777).

**Test.** `a_release_lifts_no_hold_that_a_registrar_has_lifted_and_made_anew`.
