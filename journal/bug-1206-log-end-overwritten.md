# Bug 1206: a second deletion overwrote the only copy of saved updates

**Found by** a model that checked its record of requests under disk faults.

**How it showed.** All data folders were deleted twice, two periods apart. The rescue needed `--accept-loss`, and lacked 76 of 259 saved updates (promise N70).

**Cause.** [Bug 1205](bug-1205-restarts-after-deleted-folders.md) had restarted the replicas in between. The new processes had none of the unsealed blocks in [`log-end`](bug-645-rescue-after-deleted-data.md), and wrote that file anew.

**Fix.** No such file is ever replaced. Later ones are `log-end-2` and so on, and a rescue reads all. A merge would have to read the old file, which may fail just then.

**Cost.** One more file beside the secrets for each process that loses its files, until the incarnation is replaced.
A site that was restarted without its files still needs `rescue settle --not-restored`, since its witness no longer vouches for it.

**Test.** lab: `a_second_deletion_after_a_restart_costs_a_rescue_nothing`. It restarts the sites itself, so it does not depend on bug 1205.
