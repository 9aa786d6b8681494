# Bug 661: a rollover did not wait for the caches

**Who found it.** A model that checked recorded runs, and one that tested suspected faults.

**How it showed.** With signatures of 30 s, after the clocks had been an hour ahead, a rollover ended while the old DNSKEY set could stay cached for 3,535 s more.
And a new key became active after 7 days beside a DS with a TTL of 14.

**Cause.** The waits took two things for granted: that no signature outlasts the lifetime from now, and that no TTL exceeds an update's limit. The import and `set-records` have no such limit.

**Fix.** From level 8 on, `keys/caches.rs` works both out. The last signature ends a lifetime after the latest signing time, also one that `take-date-back` has undone.
The books keep the longest TTL since the import. A cluster that was founded below level 8 lacks that, and takes the lifetime of a signature. Refusing long TTLs would not have helped zones that have them.

**Tests.** `the_waits_outlast_a_dnskey_set_that_is_cached_as_its_signature_ends` and `a_new_key_waits_for_the_longest_ttl_that_the_zone_has_had`.

**Cost.** In an upgraded cluster a rollover takes two weeks in place of one (D88). For a week or more after `take-date-back`, short signatures shorten no wait.

`known_bug_661_at_level_7_they_outlast_a_signature_of_a_date_ahead` shows what remains below level 8.
