# Bug 762: a nonce point was calculated only once without SIMD

**Who found it.** A model that reviewed the signing code.

**How it showed.** Only by reading. One wrong point from an honest site gives two liars the key.

**Cause.** The points that dalek makes were not checked: all of them without SIMD, and with AVX2 those of batches under four.

**Fix.** They get the check that the others have. The second derivation of the nonce, divided by a constant m, must give the same bytes from a table for m B.

**Test.** `there_is_no_row_if_dalek_has_miscalculated_a_point`.

**Cost.** One more multiplication of a fixed base for each such signature. A bit can still flip after the check.
