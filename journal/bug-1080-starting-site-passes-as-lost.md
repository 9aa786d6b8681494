# Bug 1080: a site that was starting passed as lost

**Found by** a run of CI, in which the test of the runbook for unfit sites failed.

**How it showed.** `rescue withdraw --lost 3,4` went ahead, although `septet status` had just heard from both sites. A withdrawal cannot be undone.

**Cause.** The command called only the peer ports. A site gives its status up to half a second before it listens there, and again
between two of its processes.

**Fix.** A site that gives its status, and has not withdrawn, is not lost either. Where a firewall keeps the HTTP port from the other
sites, only the peer ports count, as before. A lost machine that drops packets costs no more time, since both calls wait together.

**Test.** `a_site_that_gives_its_status_is_not_lost`.

The runbook's test had a second race. Its two sites lost only `data/`, so since the fix of 352 they rejoined by themselves after about
6 s, and the test had to finish its steps first. They now lose `secrets/` too, which is the case that the runbook is for.
