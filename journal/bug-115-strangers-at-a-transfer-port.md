# Bug 115: strangers could hold a transfer port's connections without bound

**Fixed.** The first fix of [bug 53](bug-53-addresses.md) caused it.

**How it showed.** In unit tests, one address held 1,000 connections of 1,000. And a connection from an address that a thief had named was still served 200 s after nobody named that any more.

**Cause.** A stranger's connection was kept for 3 s, and only the peer ports' 32 a second bounded their number. That rate does not apply to `priority_clients`, which may be hostile registrars. A named address was checked only when it called.

**Fix.** Strangers have 256 places, and each address 24 of them. Whoever finds none is sent the newest seal at once, as a site is. A connection from a gateway ends when no site names that.
The source asks again every 10 s while the name is in use, so an honest site's connections go on.

**Tests.** `strangers_hold_few_connections_and_one_of_them_keeps_no_other_out` and `a_connection_from_a_gateway_lasts_just_as_long_as_a_site_names_that` each failed before the fix.

On real processes, 59 unlisted addresses flooded three sites of four with late claims for 25 s. Each replica went from about 60 descriptors to about 260 and back. An update was saved, and the fourth site caught up.
No claim got a stranger the zone. No site was behind a gateway. [Bug 159](bug-159-accomplice-outlasts-the-thief.md) is another way for the accomplice to stay.

**Cost.** There is one more call every 10 s for each site behind a gateway. Eleven listed addresses that flood a port can keep such a site from making a new claim there, though not from keeping a name that is in use.
