# Bug 176: BIND and PowerDNS reject denials that have no SOA

**Open.** No answer is wrong. It is the price of a serial that never falls, and was not known when that was chosen.

**How it showed.** A site or guard whose serial is in doubt leaves the SOA out of its denials: in most outages under load ([bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)), and in a rescue
([bug 127](bug-127-serial-falls-at-a-rescue.md)). Only Unbound had been tried with that. These validating resolvers were put in front of a survivor, with a root and a child zone of their own:

| | An address below an unsigned delegation | Its DS | A name that does not exist |
|---|---|---|---|
| Unbound 1.17 | Resolved | Denied | Denied |
| BIND 9.18 | **SERVFAIL** | **SERVFAIL** | Denied |
| PowerDNS Recursor 4.8 | Resolved | **SERVFAIL** | **SERVFAIL** |

With the SOA, all three gave all three answers. Outages and guards use the same code for the denial, and were not tried.

**Cause.** BIND calls a NOERROR reply with NSEC3 records and no SOA an "invalid response". It needs that denial of the DS before it takes anything from an unsigned child. PowerDNS takes no denial without an SOA for one.

**What was tried,** through a proxy that rewrote the denials.

| In place of the SOA | |
|---|---|
| The apex's NS records | No change |
| Only the SOA's signature | No better, and Unbound fails too |
| An empty authority section, with the proof in the additional one | No better, and Unbound fails too |
| An unsigned SOA with a higher serial | BIND resolves, and Unbound and PowerDNS reject every denial |

So it takes a signed SOA, and the only one at hand may have a lower serial than a client has seen. A fix would have to show no serial until five sites have stored its SOA, so that any three survivors hold the last one shown.
That changes the protocol and delays every denial, and has not been tried.

**What has changed.** A right answer comes before an answer, so the default stays. `serve_stale` now also shows a serial that is in doubt, in an outage and in a rescue: before, nothing ended these refusals.
With it the serial can fall. A guard has no such switch. And a survivor whose version has the estate's serial shows that as soon as it has settled.

**Tests.** `known_bug_176_bind_cannot_resolve_an_unsigned_delegation_while_the_serial_is_in_doubt` uses `delv`, which has BIND's resolver. `bind_resolves_an_unsigned_delegation_from_a_survivor_that_is_told_to_serve`
and `a_site_that_is_told_to_serve_shows_a_serial_that_is_in_doubt` were seen to fail without the change.
