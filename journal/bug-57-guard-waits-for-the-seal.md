# Bug 57, the guard's part: a registrar makes others wait at a guard

**This is open, and no fix was tried.**

**How it shows.** A registrar that keeps changing the NSEC3 records in others' answers makes those wait at a guard, for a median of 49 ms where a site took 0.6. No answer is wrong or lost.

**Cause.** A site answers from a version as soon as its records are signed. A guard needs a proof, a proof needs the seal, and that comes two rounds later.
From the acknowledgment until the seal, no sealed version has every saved update. So no change to the guard alone can end the wait, and there are two cures, each with its price.

- f + 1 sites vouch for records that no seal covers yet. That gives up the promise that every record through a guard is from a sealed version.
- A contended version is [acknowledged only after its seal](deferred-nsec3-fences.md#what-remains). That adds two delays to everybody's updates, which the 2 s have no room for between continents.

Denials now wait for the serial at the sites too, so the difference is smaller than it was.

**Test.** client: `known_bug_57_a_guard_waits_for_a_seal_where_a_site_does_not`, which is expected to fail. It shows the cause, and not the registrar's grinding.
