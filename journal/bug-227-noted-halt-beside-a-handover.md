# Bug 227: a restarted site pledged its noted halt although it could release a later handover

**Fixed.** It was found by reading the fix of [bug 176](bug-176-denials-without-soa.md) together with that of bug 210, before the first was merged.

**How it showed.** In a unit test. A replica that had the note of a halt, and went by a later handover which it knew to be final, still said that it had halted. No serial was made to fall with that.

**Cause.** Its pledge then allows the release of all blocks up to the handover. So the halt was no longer held by the pledge that told of it. The rule that nobody halts beside an unsealed handover was not applied to the note.

**Fix.** It now applies to both.

**Test.** `a_site_that_goes_by_a_final_handover_pledges_no_halt_from_its_note` was seen to fail without the fix.

**Cost.** Such a site gives denials no SOA until the handover is sealed.
