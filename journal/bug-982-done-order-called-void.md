# Bug 982: `submit` called a done order void as an outage ended

**Found by** a model that tested the fixes of keys and orders.

**How it showed.** In 25 of 120 runs in which three of seven sites restarted.

**Cause.** A site that exposed no version yet answered as if the order had no decision, and the client ignored the sealed decisions of the others.

**Fix.** Such a site says that it is not ready, and one sealed decision outweighs all denials.

**Test.** `a_site_that_has_just_restarted_does_not_deny_an_order_that_is_done`.
