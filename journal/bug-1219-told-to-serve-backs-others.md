# Bug 1219: a withdrawn site with `serve_stale` made others deny saved names

**Found by** a model that tested the fixes of the rescue.

**How it showed.** A restored site without its witness had that setting. After step 1 of a rescue, two sites that lacked both the setting and an update denied it, and so did a guard.

**Cause.** A withdrawn site backed the others whenever it answered itself. By reading, so did one with that setting that was restarted after it had dealt, or whose estate was damaged.

**Fix.** The setting lets only its own site answer, as at a replica.

**Test.** `a_survivor_that_is_only_told_to_serve_backs_no_other`.

**Cost.** The others need `site confirm-disk` at that site, or the setting too (D9).
