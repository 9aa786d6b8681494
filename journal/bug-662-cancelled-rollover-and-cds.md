# Bug 662: a cancelled rollover left the zone bogus below a parent that reads CDS

**Who found it.** A model that tested suspected faults.

**How it showed.** The operators had the old DS put back, and retired the new key. The parent read the CDS in between, and was left with the DS of a key that then went.

**Cause.** One order both changed the CDS and took the operators' word about the parent, which cannot hold until the CDS has changed.

**Fix.** From level 8 on, an order to retire the key that the CDS names only takes it out of the CDS. The key stays published and signs until a second order.
A longer wait would be a guess at how often the parent reads.

**Test.** `a_key_that_the_parent_may_have_read_in_the_cds_stays_until_a_second_order`.

**Cost.** A late cancellation takes two orders (D88).

`known_bug_662_it_does_so_at_level_7_too` shows what remains below level 8.
