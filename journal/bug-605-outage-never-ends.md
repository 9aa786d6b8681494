# Bug 605: an outage did not end

This bug is open, and has no test yet.

**Who found it.** A model that tested the runbooks.

**How it showed.** After a table of delays that was once too long, a short cut began an outage. It had not ended a minute later, with all sites in reach.

**Cause.** Not confirmed.

**Fixes.** None was finished.
