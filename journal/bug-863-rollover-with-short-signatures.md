# Bug 863: a rollover with short signatures made the zone bogus

This bug is open, and has no test yet.

**Who found it.** A model that tested the clients.

**How it showed.** With signatures of 30 s, BIND and an idle Unbound failed after a rollover by the runbook.

**Cause.** By reading, the waits are capped at the lifetime of a signature, while those resolvers keep the DNSKEY set for an hour.

**Fixes.** None was tried.
