# Legal updates that harmed others, and three faults at the public ports

Each fault was shown on running processes. The options were weighed by reasoning, and only the chosen ones were built.

## Names that look like NSEC3 hashes

A registrar could register the owner name of the NSEC3 record of another's delegation, and serve an NSEC3 record there
from its own server. Unbound cached that in place of the zone's, and the victim was bogus for validating clients.

- **Refuse only real collisions**, in both directions. No ordinary name would be lost. But resolvers remember: a name
  that was held, served and deleted would still spoil a victim who registers within its TTL. And holding a hash would
  block a name below the registry's own.
- **Refuse every label of that form just below the origin** (chosen). The rule reads no state, so the import, orders
  and updates share one function, `septet_zone::names::check`. The price is real: a name of exactly 32 letters and
  digits, with no hyphen and none of w, x, y and z, cannot be registered, and a zone that has one cannot be imported.
  Real zones have such names, so [level 9 takes them from the registry](look-alikes.md).

## Names of 254 and 255 octets

NSD 4.6.1 crashes on a delegation of that length with an address at the cut, and then stays stale. The bug is NSD's, but
any registrar could set it off at every such secondary. All owner names now end at 253 octets. Limiting only that one
shape would have relied on our knowing the bug's exact extent.

## Prerequisites

The serial rises once for a block, so all updates in a block that required the old serial were saved. Showing later
updates the serial plus one would move the fault to those that guess it. So no value of the SOA matches once the block has
changed the zone. The seal's name passed as absent, since its record is made after execution. It now counts as in use.

An imported NSAP-PTR with a capital letter failed `ldns-verify-zone`. The type is obsolete, and is now refused.

## Replies to updates

They escaped the rate limit, at 2.2 times the size of the junk that caused them. Limiting on arrival would save the
signature check too, but then 1,000 forged datagrams a second would drop a registrar's real updates. So the reply is
limited, and acknowledgments count apart from errors.

## Which connection is closed

A connection that was owed any reply outranked all others. A stranger kept 515 of them waiting for a far height, so each
newcomer closed a guard's. Exempting only far heights would have left other waits that anyone can buy: a query for the
SOA waits for each version, and a forged update waits out the rest after the one before. Now only work that needs a
registrar's key or leave to transfer outranks. A stranger who is busier than a guard on every connection can still have
the guard's closed, which SECURITY.md says.

That alone was not enough: the late reply to a waiting query counted as use a second time, so the stranger looked twice as
busy as it was. Now only requests and verdicts count. A guard was asked for 6 s beside the attack, one run each, on cores
with a load average of 125 to 170:

| | Fresh | Marked | SERVFAIL |
|---|--:|--:|--:|
| Before | 0 | 50 | 216 |
| Waits no longer outrank | 139 | 56 | 3 |
| And replies do not count | 154 | 13 | 2 |
| The same traffic with no far height | 219 | 10 | 0 |

## "Expired" in a receipt

The live client took that answer for "unknown", but the offline check took it for a refusal. Both now ask
`Finding::is_outcome`. Leaving the answer unsigned would also have closed the fault, but a client whose clock is wrong
would then wait out its whole deadline.
