# Bug 861: the serial fell in a move from another signer

**Who found it.** A model that tested the clients.

**How it showed.** It fell from 304 to 10. A BIND secondary kept the old signer's zone, and denied saved names.

**Cause.** The cluster counts versions from the imported serial, while the other signer goes on counting too. No order could raise it.

**Fix.** Level 8 has the order `raise-serial`, and the runbook gives it before the delegation moves. The books count the skipped serials, so a follower still tells one step from several.
Their sum is limited to 2^22, since sites take a lead of 2^23 for a successor's.

**Tests.** `an_order_takes_the_serial_above_another_signers_in_one_step` and `the_serial_is_raised_above_another_signers_at_every_site`.

**Cost.** That version raises the serial by more than one, and at once (D75).
