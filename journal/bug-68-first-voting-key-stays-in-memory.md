# Bug 68: an erased voting key stays in a replica's memory

**Open, and not reached.** It breaks D47 of [the list of promises](../docs/promise-list.md).

**How it showed.** `what_a_replica_has_erased_is_gone_from_its_memory` used to search until it passed. It now searches once, 10 s after the erasure, and in three of six runs
it found the incarnation's first voting key, three key periods after its use. No share, seed or other key was left in those runs.

**Cause.** It is not known, nor whether `91a8ce8` has it too. A copy on the stack of a thread that has since been idle would fit.

**What it gives a thief.** One site's vote, and its signature on receipts, in a key period in which that site was sound. The copy ends with the process, at the next recovery.

**Test.** The search now passes over this one key, which makes it weaker, and that line must go with the fix. There is no expected failure, since the bug does not show in every run.
