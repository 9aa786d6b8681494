# Bug 1: one forged datagram had a guard sign any update

**How it showed.** A guard with `--key` listened on IPv6. Another machine sent it an unsigned update from the address `::ffff:127.0.0.1`, and the guard signed it as the registrar.

**Cause.** The guard turned a mapped address into its IPv4 form before it asked whether that was loopback. Linux drops packets from 127.0.0.0/8 and ::1 that come over a link, but not those from a mapped address.

**Fix.** The address is judged as it came. The guard's sockets take one address family each, so no true client has a mapped one.

**Test.** client: `a_loopback_address_that_can_come_over_a_link_gets_nothing_signed`. It fails when the conversion is put back.

**Reproducer.** `guard-mapped-source.py` ends with "the guard signed nothing".

**Cost.** None.

## An attempt to break it

An independent reviewer read how the address reaches the check over UDP and TCP, and looked for another way to the key without a TSIG. There was none.
