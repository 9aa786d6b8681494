# Bug H9: a site without its public card overlooked its witness

**Found by** a model that wrote none of the code, on the real programs.

**How it showed.** `card.json` was moved away from two of four sites. After their next restart they reported `witness-empty`, and updates stopped.

**Cause.** The name of the witness's file comes from the site key's public half. That was read from the card, with zeros in its place after any error.

**Fix.** `Folder::public_key` takes the site key if the last good settings bear it out, and otherwise the card, those settings or the key, in that order. Without any of them it fails and names the card. A rescue's check that the machine is still in the roster, and a pending machine's own card, were also skipped without the file, and now use the same function.

**What was rejected.** The key's file alone: a site must run on when that is damaged.

**Cost.** A site that has been running without its card goes back to its first file, which may not know its incarnation. It then reports `witness-empty`, and recovers once.

**Test.** `a_site_finds_its_witness_without_its_card_or_its_key_and_otherwise_names_the_card`.
