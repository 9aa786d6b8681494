# Bug H16: the machine's own second address passed as a timekeeper

**Found by** a model that wrote none of the code.

**How it showed.** With 10.7.0.1/24 and 10.7.0.9/24 on one interface, `site init` refused the first as a timekeeper, and took the second. That server is paused with the site.

**Cause.** The check compared the address with the source that the kernel chooses for it. For IPv4 that is the subnet's first address.

**Fix.** The check binds to the address itself, and connects to it. That works only for an address of this machine.
Binding alone would refuse every address under `ip_nonlocal_bind`, which is common beside floating addresses. A list of the interfaces' addresses lacks local routes, and needs a netlink socket.

**Left.** An address that floats to the machine later is refused only when the next replica starts.

**Cost.** None.

**Test.** lab: `no_address_of_this_machine_passes_as_a_timekeeper`.
