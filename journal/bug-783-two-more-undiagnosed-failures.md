# Bug 783: mirrors refused two queries, and a replica kept its memory

**Open. Found by** a model that compared the journal with [bug 59](bug-59-undiagnosed.md).

**How it showed.** On starved cores, mirrors [refused 2 of 20,000 queries](mirrors.md#checks) amid replacements, in each of two runs.
And two minutes after an overload, one replica [still had 3.8 GB](seven-machines.md#the-whole-job), where its peers had under 2.

**Cause.** Neither was traced. [Bug 684](bug-684-mirrors-refuse-at-a-recovery.md) also made mirrors refuse at a recovery, but nothing ties it to those runs.

**Fix and test.** None.
