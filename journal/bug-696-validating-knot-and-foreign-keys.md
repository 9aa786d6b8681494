# Bug 696: foreign keys stop a Knot secondary that validates

This bug is open.

**Who found it.** A model that tested real input files.

**How it shows.** Knot 3.2 with `dnssec-validation` rejects every version that has a foreign key. BIND and ldns accept the zone.

**Cause.** Probably Knot's: RFC 8901 allows such a zone, and a move needs it.

**Fixes.** None is known on this side. The runbook and the order's words now say to turn that option off.

**Test.** `known_bug_696_knot_accepts_a_zone_with_a_foreign_key`.
