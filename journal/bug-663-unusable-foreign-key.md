# Bug 663: a foreign key failed the whole zone at BIND

**Who found it.** A model that tested real input files.

**How it showed.** After `set-foreign-keys` with a mistyped ECDSA key, or one with the tag of the cluster's own, a validating BIND gave SERVFAIL for the cluster's own records.

**Cause.** Only a key's length was checked, and no tags were compared.

**Fix.** Level 8 decodes each key, and refuses one with the tag and algorithm of the cluster's. The commands refuse both at every level, and show each key's tag.
The objection to the tag is the old one to the cluster's own key, since a client of 0.1.0 could not decode a new one.

**Test.** `foreign_keys_that_would_fail_the_zone_are_refused_from_level_8`.

**Cost.** One foreign key in 65,536 must be rolled before a move (D89).

`known_bug_663_a_mistyped_one_is_refused_at_level_7` shows what remains below level 8.
