# Bug 2001: five sound sites never saved an update again

A model that wrote none of the code found it on real processes, before the stable leader was released.

**How it showed.** Between continents, at 90 updates a second, two voters heard the others for a second while their own packets were lost. Then the chair and another voter went away. The five that were left saved nothing more, and restarts did not help.

**Cause.** An engine drops a certificate that is over eight views ahead of it, [until three voters have sent one that far](bug-890-third-site-carries-a-lost-history.md). The argument was that three sites of any quorum have signed it, and repeat it.
With the stable leader a site signs up to 32 views ahead of its certificates. So one site stood in view 670, and four in view 650 dropped its only certificate. Neither view had five votes to nullify.

**Fix.** An engine counts as having reached each view in which it has voted. Three sites of any quorum have voted for the newest certificate, so they take it from whoever has it, and the others take it from them.
The finder proposed to allow a whole window. That would also let in a lost history's certificates for views in which the engine has never voted.

**Test.** `an_engine_takes_from_one_peer_the_certificate_of_a_view_in_which_it_has_voted`. The finder's script, which had failed three times in three, then saved updates again.
