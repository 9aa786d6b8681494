# Bug 1216: a withdrawal hung with its witness

**Found by** a model that tested the witness on a FUSE volume which withheld its replies.

**How it showed.** `rescue withdraw` never returned, after the site had withdrawn. It wrote no testimony, and a minute later the other two survivors refused all queries.

**Cause.** The child that examines the disk gave the witness up after 3 s, but left a thread in the kernel, and so could not exit.

**Fix and test.** Those of [bug 1215](bug-1215-hung-reads-keep-the-lock.md). Commands use the helper too.
