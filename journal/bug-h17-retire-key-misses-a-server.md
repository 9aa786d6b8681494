# Bug H17: `retire-key` missed a server of the parent

**Found by** a model that wrote none of the code.

**How it showed.** One of the parent's two servers still had only the old DS. The command took a file without its reply, and the zone became bogus there.

**Cause.** The parent's NS set was optional. With it, the command compared two counts, so one server that was asked over IPv4 and IPv6 counted as two.

**Fix.** The file must have the NS set, and a sound reply for each name in it. A reply belongs to a name if `dig` was called with that name, or if the file gives the name that reply's address. `kdig` and `drill` print only the address.
The NS set of a zone further up could have passed for the parent's. So unless its owner is one label shorter than the zone, it must have signed the DS.

**Cost.** A file without the NS set is refused, and so is one from `kdig` or `drill` without the servers' addresses. The runbook's commands made a complete file already, and have gained `+dnssec`.

**Left.** Several machines can answer for one name, as with anycast. No file shows them all.

**Tests.** septet: `a_key_is_retired_only_if_every_server_of_the_parent_proves_the_other_ds` and `a_reply_counts_for_the_name_by_which_dig_called_and_only_for_the_true_parent`.
