# Bug 5, second part: a restarted warden could erase by an old roster

**How it showed.** It was found by reading. A machine is replaced when it has incarnation 3, is wiped, and is ordered again under the same site key, so it counts
from 1 again. When its incarnation 2 is in force, a hostile candidate 3 shows the warden the roster from before the machine left. The warden erases the secrets of
incarnation 2, and with them the site's share.

**Cause.** The warden may believe an old roster only because a machine's numbers never fall. The log let them fall, by taking a site key back. The warden's
comparison with the identity for which it had signed was lost at its restart, and would not have stopped a thief who kept the old identity.

**Fix.** A site key is in force only once. The books note each key whose replacement is ordered, and an order that brings one back is refused with
"that key is in use already, or has been". A machine returns with a new key from `septet site init`, as the runbook always had it. A machine whose
order was cancelled has never been in force, and may be ordered again.

A cluster that is restored as a whole from snapshots can still use a number twice. That is beyond two faults.

**Test.** warden: `no_roster_from_before_a_machine_was_replaced_has_its_secrets_erased` plays the story on the real ledger and the real state machine, and is the first reproducer. Without the fix it fails
with `EraseSecrets(2)`. ledger: `a_site_does_not_move_back_to_an_old_site_key_...`.

**Cost.** The books have one more entry for each replaced machine. A site key in a token serves for one tenure.

## An attempt to break it

An independent reviewer looked, by reading, for another way to bring a site key into force twice: under another site's number, by cancelling an order, by a second order
while one is pending, and by a refounding, whose rosters belong to another cluster. None works. A roster that lacks the machine erases nothing.
