# Bug 1340: the reproducer of bug 612 showed again

**Found by** a model that ran all reproducers on 6faa02f5.

**How it showed.** With `stop_first`, no site answered for about 2 s just after an outage, in 4 of 4 runs.

**Cause and fix.** By the wardens' logs it is [bug 1330](bug-1330-waiting-turns-stop-together.md), which came with the fix of [bug 1202](bug-1202-stop-first-takes-a-needed-vote.md): turns that had waited were released together.

**Test.** That of bug 1330. With its fix, the reproducer of [bug 612](bug-612-sites-stop-together.md) held again on `439ead3a`.
