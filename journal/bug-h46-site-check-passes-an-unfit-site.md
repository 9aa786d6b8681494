# H46: `site check` passed a site that could not answer, vote or recover

**Found by** a model that wrote none of the code, which filled a site's disk.

**How it showed.** The site refused all queries. The check warned about the reserve, said "the site can run", and exited with 0.

**Cause.** The check looked at the disk only for the reserve, whose lack is no fault. It did not ask the running replica, and only warned of closed ports, however many.

**Fix.** The check fails in three more cases:

- The volume of `data/`, `secrets/` or `warden/` is read-only, or lacks room or inodes.
- Ports of more than f peers are closed. With fewer the site can recover, so those remain warnings, and one peer's wrong firewall keeps no other site from starting.
- The running replica cannot vote, for a reason that does not pass by itself.

A witness on a read-only volume already failed the check, which now has a test.

**Still open.** [Bug 53](bug-53-addresses.md): resets on a peer's two idle ports look like a sound peer. Its warden would have to answer on those ports, and hand them to each candidate. That has not been tried.

**Cost.** One request to the site's own HTTP port.

**Tests.** `the_check_fails_on_a_volume_that_takes_no_writes`, and `the_check_fails_once_too_few_peers_can_be_called`.
