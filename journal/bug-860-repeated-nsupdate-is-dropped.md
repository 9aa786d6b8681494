# Bug 860: `nsupdate` got NOERROR for an update that was not applied

This bug is open, and has no test yet.

**Who found it.** A model that tested the clients.

**How it showed.** A loop that added and deleted one name got such a reply within 560 to 2,520 updates, with no fault.

**Cause.** By reading, the same change with the same message ID in one second has the same bytes, and gets the stored outcome.

**Fixes.** None was tried.
