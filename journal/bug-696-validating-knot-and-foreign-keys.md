# Bug 696: foreign keys stop a Knot secondary that validates

This is Knot's behaviour, and no fault of the zone.

**Who found it.** A model that tested real input files.

**How it shows.** Knot 3.2 with `dnssec-validation` rejects every version that has a foreign key. BIND and ldns accept the zone.

**Cause.** Knot's: RFC 8901 allows such a zone, and a move needs it. `kzonecheck` also rejects a zone that BIND's `dnssec-signzone` has signed, if and only if that has the foreign key.

**Fixes.** None is known on this side. The runbook and the order's words now say to turn that option off.

**Test.** `known_bug_696_knot_accepts_a_zone_with_a_foreign_key`.
