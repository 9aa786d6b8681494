# Bug 613: a site did not find peers that had moved while it was down

**Found by** a model that followed the runbooks.

**How it showed.** `site replace` printed the new addresses, and the site went on refusing, also after a restart.

**Cause.** The roster that it was told counted only until it had loaded a version, whose older roster then won.

**Fix.** It keeps each card that it was told until a version shows that machine in force, and calls such a site at both addresses. So it need not know which roster is the newer. All that it fetches is sealed.

**Cost.** One more call for each connection to such a site.

**Test.** lab: `a_site_finds_a_peer_that_moved_while_it_was_down_once_it_is_told`.
