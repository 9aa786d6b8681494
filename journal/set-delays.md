# Changing the table of delays on a running cluster

Every timeout and lease follows from the table. Timeouts bear only on speed, so sites may differ on them. Three times bear on safety, and each assumed that all sites have one table:

1. A restarted replica releases nothing until the grants and pledges that it has forgotten are over.
2. A pledge does not say how long it lasts. Giver and holder each work that out.
3. In an outage, a serial is shown only once all grants and pledges for a lower one are over.

A grant does carry its length, and its holder caps that by its own table, so grants are safe as they are.

## Options

| Option | Outcome |
|---|---|
| Each incarnation keeps the table of its birth | The order takes ten minutes, or for ever with recovery off. Sites still differ |
| Allow only tables within the 340 ms by which leases can stretch | Nothing new to prove, but it refuses a move that outgrows the stretch, which is when the order is needed most |
| End the epoch at the order | It would void blocks, and leases do not follow epochs |
| **Keep the longest round trip of any table in the books** | Chosen |

## The Rules

The books hold the table, the height at which it came, and that *peak*.

- **A grantor switches when it fences that version, and defers no fence past it.** A longer grant then forbids only later versions. A run that has forgotten the grant must fence such a version before it can release it, and so learns the peak in time to wait longer.
- **A giver keeps its pledge for the peak of its sealed version.** The holder counts its own peak only if the giver's version has the holder's table, and otherwise the length of the genesis. The peak never falls, so no holder counts on too much, however far behind it is.
- **The serial settles by the peak of the sealed version.** Whatever permits a lower serial was given under that table or an earlier one.
- **The warden takes the table only from a sealed proof.** It sets how long a replica may take to retire, which a thief must not choose.

All other code reads `Node::timing`, which follows the fences a moment later.

**The cost.** A table that is too long by mistake lengthens the waits after outages and restarts for good. A reviewing model proposed to let the peak lapse after an hour.
A holder that had missed the lapse would then overcount pledges, so they would first have to carry their length. That was not built.

## Measured

In the simulator, a cluster that was founded at 25 ms had its links lengthened to 230 ms. Seed 2, 120 updates.

| | p99 in ms | Queries for an unchanged name that waited |
|---|--:|--:|
| With no order | 1,622 | 23% |
| After the order, as first built | 1,628 | 0 |
| Founded at 230 ms | 1,398 | 0 |

The missing delay was a copy of one timeout in the queue of fences, which took every version for a backlog. It now follows the table, and the test holds the ordered cluster to six delays.
Two copies stay until the process is replaced: the limit on a handshake, and the period of NSEC3 fences. A process with no version goes by the genesis until it has fetched one.

The test of the command also found that errors in a table with CRLF named the line before the right one.
