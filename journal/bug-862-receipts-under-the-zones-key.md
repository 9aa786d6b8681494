# Bug 862: `receipt verify --dnskey` rejected true receipts

This bug is open, and has no test yet.

**Who found it.** A model that tested the clients.

**How it showed.** It did so with algorithm 13, and after a rollover. `--cluster` worked.

**Cause.** By reading, it needs the cluster key, but asks for the zone's DNSKEY.

**Fixes.** None was tried.
