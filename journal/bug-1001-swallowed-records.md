# Bug 1001: a bad DS swallowed other names' records, and `sync` deleted those

**Found by** a model that tested the fixes of `sync`.

**How it showed.** A DS with `(` and a later one with `)` cost the 30 names between them.

**Cause.** The fix of 635 passed over any DS that it could not read.

**Fix.** Only an entry that can be read to its end is passed over. Any other stops the run.

**Test.** `an_entry_that_may_have_swallowed_others_stops_the_run`.
