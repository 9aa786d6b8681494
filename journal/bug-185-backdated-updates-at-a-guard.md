# Bug 185: one registrar could hold up the others at a guard

**How it showed.** It was found in an attempt to break the fix of [bug 163](bug-163-guard-keeps-a-removed-key.md), and shown on real processes. A registrar whose key had been changed sent a guard 40 updates a second,
signed with its present key and dated from before that. Another registrar's first update then took 6.8 s.

**Cause.** A site takes such an update for a forgery, and rests after it. The guard finds its signature good, and the sites go on listing the key. The registrar never earned connections of its own, and so stayed on those that registrars share.

**Fix.** A registrar gets its own connections with its first update, and keeps them after NOTAUTH. The same scene then took 0.02 s.

**Tests.** client: `a_registrar_whose_updates_date_from_before_its_key_holds_up_no_other` was seen to fail without the fix.

**The second fix.** There are connections for 16 registrars, and the others still share, so one of those could hold up the rest. Now `/keys` also gives the dates before each key, and the guard treats such an update as the sites do: as a forgery, which waits with those of its address.
`nor_does_it_beside_16_other_registrars` was the expected failure, and fails if the guard ignores the dates. Its make-believe sites now list them. The scene was not run again on real processes.

**Cost.** The list at `/keys` has a new format, with 8 to 72 more bytes for each registrar. A key that was replaced may take one of the 16 places until the guard next fetches the keys.

**An attempt to break it,** by reading only and before the second fix, found nothing else. Only a message with a listed key's signature takes a place, and the number of connections has the same bound as before.

**An attempt on the second fix,** by reading only, found nothing. The guard and the sites apply the same test to the dates, and hostile sites alone can list none. Dates that are too few are corrected after the first NOTAUTH,
and dates that are too many make the guard fetch the list again. 50,000 registrars with the longest entries fit the limit on its size.
