# Bug 649: a dead token kept a survivor out of the rescue

**Found by** a model that followed the runbooks with SoftHSM.

**How it showed.** Just enough sites survived, with sound shares. One had lost its token, so `rescue withdraw` refused there, and the zone key was lost.

**Cause.** Only the site key could sign a testimony.

**Fix.** If that key fails, the identity of each of the site's incarnations signs. `rescue settle` accepts the one that the estate's roster names. Whoever has that key has the site's share too, so nobody gains a voice.
An identity that was stolen before a recovery is in no such roster. At first another site's key counted as a lost one too. It is refused again, since it may show a wrong folder (`another_sites_token_file_costs_no_key_and_no_withdrawal`).

**Cost.** That survivor serves no mirrors, which need the site key's warrant. Release 0.1.0 cannot settle such a testimony.

**Test.** lab: `a_survivor_that_has_lost_its_site_key_takes_part_in_a_rescue`.
