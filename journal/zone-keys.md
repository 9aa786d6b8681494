# Zone keys, rollovers and moves

## The problem

One key signed the zone and the seals, and could never change. Its algorithm was one that almost no registry uses. A cut-over from another signer failed
every lookup at resolvers with warm caches, and so did going back.

## The cluster key stays

Seals, the charter, tickets, receipts and guards all trust the first key. Rolling it would have touched each of them, and would have cured nothing: whoever has it
can seal a resharing to itself. So it stays, as the *cluster key*, and *zone keys* sign the records. Zone key 0 is the cluster key.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the later keys' sharings go | At the end of the key period's own entry, in no bytes if there are none. One entry cannot be half written, and format 6 keeps its bytes | Sibling entries, which every reader would have to join |
| How summands are stored | All keys' in the period's one file. They have one length on either curve, so the file needs no new format | A file for each key, with a rule for a crash between two |
| How old programs are kept from misreading a leaf with two signatures | The seal gets format 2, which they refuse. That covers guards, exports and receipts at once | A new EDNS option for proofs. It gives a clearer error, but exports would need a second mechanism |
| What `_seal IN TXT` is afterwards | An ordinary signed record. The seal moves to class CH | A second signature on each seal, by the zone key. Three survivors could then seal nothing with P-256 |
| When the new key is made | A resharing opens as soon as the period's keys are not the wanted ones. The same rule erases a retired key | At the next recovery, which never comes with `--refresh off` |
| The wait after `retire-key` | The whole TTL of the DS | Capping it at this zone's signature lifetime, as the other waits are. The parent's signatures have a lifetime of their own |
| Who may publish a foreign key | Two operators and three administrators. Two operators can remove it | |

A block is signed by the keys from before it, as its key period is. So a new key's walk must not begin in the block that makes the key: those first leaves would lack its signature.

An older SOA for denials in an outage now fits only if every published key has signed it. A rescue renews with any Ed25519 key, and a founding deals every key, also in the midst of a rollover.

## What was tested

- The ledger, block by block: each wait to the second, four rollovers in a row, cancelling at each step, and a founding in the midst of one. In every version, each published key has signed every RRset.
- The simulator: a seed's faults and hostile sites while the key is made, the zone is walked and the key is published (`sim --seed N --roll-key`).
  With `--retire-key` signatures last 40 s, and the faults strike at every step until the retired key is shared no more. Seeds differ in cancelling, foreign keys and 4, 7 or 10 sites, and all change the table of delays.
  Each key of a DNSKEY set must sign everything until that set expires.
- Real processes, with four sites: the runbook, with a recovery and a kill of all sites. Unbound, with its cache and `harden-algo-downgrade`, asks the sites and a guard. The checkers of BIND, ldns and Knot read an export at each step. Knot's is left out while two keys are published, since it rejects any such zone.
- The runbooks below a real parent zone, with Unbound, strict Unbound and BIND, both warm and newly started at each step: a move from Knot and back, and a rollover in which the parent follows the CDS.
  In that rollover the serial ticks, Knot, NSD and BIND follow a mirror, and a rescue comes last. The cluster's DNSKEY has a TTL of an hour, so in the move the resolvers keep nothing for over 5 s.
  Following move.md found that its command for the DS lacked an argument.

Taking Knot's copy of the cluster's key away makes that move bogus, and halving the last wait fails the simulator.

## A rollover under load

Four sites with a million delegations rolled from Ed25519 to P-256 during `septet-lab bench`, on an overloaded machine, in one run each. That command knows one key, so it calls the twice-signed answers wrong, and they were not judged.

- In 20 s at 300 updates a second on 10 cores, the p99 was 134 ms during the walk, and 74 ms with no rollover.
- A whole walk took under 20 minutes at 10 updates a second. It ran at low priority on three shared cores, where it stalled for seconds, and 18 updates got no verdict in time.
  One replica peaked at 998 MB, against 788 in its first minute: 27% more. Its resident memory rose from 638 MB to 964, which is 51%. The other three peaked at 1,230 to 1,320 MB, because of [bug 469](bug-469-an-outage-keeps-its-version.md).
  The run was not repeated after that fix, nor with 4 million delegations.
- `propose roll-key` printed 747 MB for that zone. It counts as the limit `memory_mb` does, so it leaves out the 200 to 300 MB that a replica needs with any zone.

## What is missing

- A key that a re-founded cluster has made [is lost with it](bug-465-keys-in-a-rescue.md).
- A name of the registry's own with over 50 types may have no proof that fits in a message during a rollover.
