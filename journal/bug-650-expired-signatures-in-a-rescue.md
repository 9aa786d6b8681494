# Bug 650: withdrawn sites and their secondaries served expired signatures

**Found by** two models, which tested the runbooks and the secondaries.

**How it showed.** A survivor sent signatures that had expired 23 s before, and passed `/healthz`. After a renewal, Knot and BIND kept the old signatures for good.

**Cause.** A withdrawn site judged expiry by the date of its own seal, which never moves. A renewal keeps the serial, and a secondary without TSIG refreshes by a plain query for the SOA, which was answered like any other.

**Fix.** A withdrawn site goes by its machine's date, or by the seal's plus the time for which it has held it, whichever is later. No site that is cut off shows its SOA to an address that may transfer without a key.
That covers ordinary outages too. Loopback may transfer by default, and so counts only if it is notified.

**Cost.** A date that is weeks ahead darkens a survivor (D11). Secondaries let the zone expire in a long outage or rescue, as those with TSIG did already, and other clients at their addresses get no SOA meanwhile (D9, D36).

**Tests.** lab: `a_survivor_sends_no_expired_signature`, `a_survivor_tells_no_secondary_that_its_copy_is_current`.
