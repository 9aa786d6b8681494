# Bug 675: a share of zero blocked a renewal

**Who found it.** A model that read the code for suspected faults.

**How it showed.** In a unit test: with the identity as one absent site's share point, honest survivors could not put a FROST signature together. No hostile dealer was run.

**Cause.** The last dealer can choose its own share. `frost::aggregate` decoded every site's share point, and the library refuses the identity.

**Fix.** It decodes only the signers' points, and names a signer whose point is refused. That also holds for sharings that exist already.

**Test.** `a_share_of_zero_at_a_site_that_does_not_sign_spoils_no_signature`.

**Cost.** None.
