# A guard tells an IXFR client that it is up to date

**The problem.** A guard answered every IXFR over TCP with the whole zone, and over UDP with NOTIMP. A client that is up to date takes the first SOA for the whole reply (RFC 1995, section 2), so dnsjava and dnspython failed on the rest.

| Option | |
|---|---|
| Fetch the zone as before, and then compare the serials | Right, but each poll costs an export, and waits for the next tick of a serial period |
| Compare with an ordinary answer for the SOA | In `nearest` mode one site could call the client up to date. In an outage that answer is marked, and the client drops the mark |
| **Ask for the SOA as in `fresh` mode, and take only an unmarked answer** | Kept. It costs one query, and raises the floors like any answer |

The serials are compared by RFC 1982. One that is exactly 2³¹ away is neither older nor newer, and gets the zone, as does a request without an SOA.

**Tests.** The two for IXFR in `client/tests/main/guard/transfer.rs`.

**Tried against it** with a serial period of 3 s. Between two ticks, a client with the serial of the last one is called up to date, although an update has been saved since. Release 0.2.0 waited for the tick, and sent the zone.
That was kept at first, since an IXFR at a site may trail by two periods too, and then [fixed](bug-h21-stale-secondary.md).
