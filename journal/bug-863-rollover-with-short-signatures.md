# Bug 863: a rollover with short signatures made the zone bogus

**Who found it.** A model that tested the clients.

**How it showed.** With signatures of 30 s, BIND and an idle Unbound failed after a rollover by the runbook.

**Cause.** The waits were capped at the lifetime of a signature, while those resolvers keep the DNSKEY set for its TTL of an hour.

**Fix.** From level 8 on, both waits include the whole TTL of the DNSKEY set. A new cluster gives that set a TTL of at most a quarter of the lifetime, so that its rollover can still be tried in minutes.

**Test.** `the_waits_outlast_a_dnskey_set_that_is_cached_as_its_signature_ends`.

**Cost.** With signatures of 30 s each wait takes 47 s, or an hour in an upgraded cluster (D88).

`known_bug_863_at_level_7_they_outlast_a_ttl_that_is_longer_than_a_signature` shows what remains below level 8.
