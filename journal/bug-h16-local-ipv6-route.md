# Bug H16, continued: an address in a local IPv6 route passed as a timekeeper

**Found by** a model that wrote none of the code.

**How it showed.** After `ip -6 route add local 2001:db8:5::/64 dev lo`, `site init` took an NTP server of the same machine at 2001:db8:5::7. That server is paused with the site.

**Cause.** For IPv6 the check compared the address with the source that the kernel chooses, which for a local route is another address.

**Fix.** The check also asks the connected socket for its path's MTU. The kernel gives every local route that of the loopback device, 65,536 bytes.

**What was rejected.** Netlink names the route's type, but the service may not use it. A probe datagram would be sent to every real timekeeper, and need a timeout.

**Left.** A local route goes unnoticed if the loopback device's MTU was lowered.

**Cost.** One system call at the start.

**Test.** lab: `no_address_of_this_machine_passes_as_a_timekeeper`.
