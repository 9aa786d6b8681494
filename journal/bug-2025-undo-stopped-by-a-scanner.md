# Bug 2025: a scanner that changed nothing stopped an `undo`

**Found by** a model that wrote none of the code.

**How it showed.** A `ds-only` key sent each stolen name the DS that it had. `undo` left the thief's name servers in all of them.

**Cause.** The chain does not say what an update that changed nothing had asked for, so it protected the whole name.

**Fix.** It protects what its author could have asked for: the DS records for a `ds-only` key, and the holds for an order at a registrar's name.

**Cost.** One question to the sites for each such author. The role is today's, since the chain has none.

**Test.** septet: `a_confirmation_keeps_only_what_its_author_could_have_asked_for`. lab: `undo_minds_just_what_others_have_asked_for`.
