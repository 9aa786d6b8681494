# Bug 185: one registrar could hold up the others at a guard

**This is open at a guard that relays for more than 16 registrars at a time.**

**How it showed.** It was found in an attempt to break the fix of [bug 163](bug-163-guard-keeps-a-removed-key.md), and shown on real processes. A registrar whose key had been changed sent a guard 40 updates a second,
signed with its present key and dated from before that. Another registrar's first update then took 6.8 s.

**Cause.** A site takes such an update for a forgery, and rests after it. The guard finds its signature good, and the sites go on listing the key. The registrar never earned connections of its own, and so stayed on those that registrars share.

**Fix.** A registrar gets its own connections with its first update, and keeps them after NOTAUTH. The same scene then took 0.02 s.

**Tests.** client: `a_registrar_whose_updates_date_from_before_its_key_holds_up_no_other` was seen to fail without the fix. `known_bug_185_beside_16_other_registrars_one_holds_up_another` shows what is left.

**What is left.** There are connections for 16 registrars, and the others still share. The guard cannot foresee this refusal, since `/keys` does not give the dates before a key. Listing those would end it, and was not tried.

**Cost.** None. A key that was replaced may take one of the 16 places until the guard next fetches the keys.

**An attempt to break it,** by reading only, found nothing beyond what is left. Only a message with a listed key's signature takes a place, and the number of connections has the same bound as before.
