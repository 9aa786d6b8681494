# Bug 1340: the reproducer of bug 612 showed again

**Found by** a model that ran all reproducers on 6faa02f5.

**How it showed.** With `stop_first`, no site answered for about 2 s just after an outage, in 4 of 4 runs.

**Cause and fix.** By the wardens' logs it is bug 1330: turns that had waited were released together.
