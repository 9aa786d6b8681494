# What one update may cost

Every replica executes every update in order, so an expensive one delays all registrars. A limit
on bytes looked like enough, until we counted what DNS lets a few bytes say: each two-byte label of
a new deep name is an empty non-terminal with a signed NSEC3 record, and a two-byte compression
pointer repeats a name of 120 labels.

Measured with `Verified::apply` on a zone of a few hundred names, three runs each, on one core of
a shared and busy 32-core machine:

| Update | Bytes | Execution | Signatures |
|---|---|---|---|
| A new delegation with 2 NS and a DS | 240 | 24 to 85 µs | 4 |
| 256 new delegations | 6,697 | 1.2 to 2.1 ms | 409 to 468 |
| 2 new delegations, 123 labels deep | 683 | 0.3 to 0.4 ms | 331 to 445 |
| 900 prerequisites on absent names, 122 labels deep | 14,681 | 6 to 8 ms | 0 |
| The same, below a deep name that exists | 14,681 | 15 to 23 ms | 0 |
| 700 glue records that deep (refused) | 14,302 | 22 to 39 ms | 0 |

**Signatures.** The options were a limit on depth, or a limit on the names that an update changes,
those above its delegations included. We took the second, at 256: the deepest legal name still
fits, so zones such as `ip6.arpa` need no setting, and wide and deep updates have the same ceiling.
It bounds one update, not one block: per byte, the deep update costs over 30 times the signatures
of the ordinary one.

**Lookups.** Names are looked up from the apex down, and each step is remembered for the length of
the update. Asking the draft for each of the 900 absent names, which hashes every suffix, took
25 to 36 ms for the lookups alone.

**What did not help.** We tried a further limit of 8,192 labels per update, with compression undone.
It cut the worst update to 2.3 ms, but that update then had 1,637 bytes: the cost per byte, which
is what fills a block, stayed near 1.4 µs. That is about what signing an ordinary update costs per
byte, at the signing spike's 55 µs a signature. So the limit was dropped. One of 16,384 came back when updates got
[a cost](fairness.md), which must be cheap to work out, and small enough for one update to delay no other much.

**Strangers.** Before its signature is checked, a message is only framed: the names of its records
are skipped, not expanded. Records are decoded at execution, which also reports faults in the order
that RFC 2136 prescribes.

# Which reply belongs to which update

A reply names its update by a 16-bit ID. A DNS client would choose a free ID for each connection,
but SIG(0) covers it and every replica must get the same bytes. A connection for each update would
cost seven handshakes an update. So the client numbers its updates in sequence, and on a connection
holds back an update whose ID is still owed a reply, even one that nobody waits for any more. With
sequential IDs that happens only after 65,536 updates.
