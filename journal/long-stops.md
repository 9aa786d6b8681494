# After a stop that outlasts the signatures

## The problem

A cluster was founded 30 days ago under libfaketime, stopped just after the renewal had passed the apex, and started today.
Renewal went on from its cursor at 256 leaves a version, so the DNSKEY came last, and the whole zone was bogus until then.
`septet status` said that signatures were not being renewed, and pointed to the runbook that ends the cluster. In a second
trial one site came back after 90 days, and for a third of a second served signatures that had expired 76 days before.

## Renewal

Renewal becomes urgent when a third of the oldest signature's lifetime is left, and stays so until it is on time. After shorter
outages it keeps to small steps, since large batches delay updates and nothing is about to expire.

- **Every urgent version renews the apex,** the leaf that denies the wildcard, the seal's leaf, and the leaves of the zone's own
  name servers. Doing that once would need a flag in the state. Doing it each time costs about ten signatures beside 256 or more.
- **Leaders ask for batches as in the first signing:** 2,048 leaves, six at a time. Only batches count towards the six. If blocks
  with updates counted too, a steady trickle of updates would keep every batch out.

At 100,000 names, seven sites on one busy machine, the first signing took 8.8 s. The renewal took 8.0 s beside four clients
that sent updates, and the apex was valid 0.2 s after the first seal. Before, that took 16.8 s.

## What to answer meanwhile

The question is the same for a site that is behind its peers and for a name that the renewal has not reached.

| With DO, for an expired signature | A validator | A resolver that sets DO and does not validate |
|---|---|---|
| Send it | Fails, and may hold that against the site | Works, and hands the expired signature to validators behind it for the whole TTL |
| Leave the signature out | The same, and it looks like an attack | The same |
| **SERVFAIL, with Extended DNS Error 7** | Tries another site, and works once the name is renewed | The same |

We chose SERVFAIL, as one rule for both cases: no signature is sent that has expired by the newest seal that the site knows.
The price is that resolvers which do not validate lose those names too, until the renewal reaches them. An address in the
additional section is only left out, so that it cannot fail an answer that is otherwise valid. Queries without DO are answered.

The time comes from a seal and not from the site's clock, so a wrong date stops no site from serving, and a cluster without a
quorum goes on serving what it has. That alone would not have closed the third of a second above, since a site that has just
started has not yet seen its peers' seals. So until it has caught up with the peers in reach, it assumes that they have one of
today.

The check is a comparison of three numbers for each signature that is copied. The time reaches the query threads in the view
that they load anyway.
