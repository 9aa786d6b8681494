# Bug 888: `sync` took a time that was quadratic in a hoster's glue

**Found by** a model that tested the backups and `sync`.

**How it showed.** Three names with 3,000 hosts each took 32 s, where 0.1.0 took 0.1 s.

**Cause.** The fix of 627 decoded a host's whole delegation to learn that it lay in one.

**Fix.** It looks only at the leaves.

**Test.** `large_hosters_are_compared_quickly` counts CPU time.
