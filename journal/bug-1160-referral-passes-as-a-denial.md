# Bug 1160: `retire-key` took any reply without a DS for the parent's denial

**Who found it.** A model that tried to break the fix of [bug 780](bug-780-parent-has-a-lost-key.md).

**How it showed.** The parent had only the old DS. `--parent-ds` held a lame server's referral, or the empty answer of the zone's own server. The key was retired, and the zone became bogus. A `--ds-ttl` below the TTL in the file passed too.

**Cause.** To allow for a zone without a DS, the check accepted every NOERROR.

**Fix.** Each reply must have the DS of the key that stays, with no longer TTL than the order has. A server that did not reply fails the check. For a zone without a DS, the operator writes `none`.

**Test.** `a_key_is_retired_only_if_every_server_of_the_parent_has_the_other_ds`, which had demanded that such a reply pass.

**Cost.** The reply of a server that stays lame must be taken out of the file by hand.
