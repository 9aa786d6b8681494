# Bug 666: slow sites counted as absent

This bug is open, and has no test yet.

**Who found it.** A model that tested suspected faults.

**How it showed.** With 600 ms each way and no loss, a site reported an outage. Three survivors that were 300 ms apart answered no query.

**Cause.** The dial and the reply to a question for a pledge have 1 s together.

**Fixes.** A draft gives each round trip its whole time, and lets pledges follow the table in force. It did not go through the full tests, and was not merged.
