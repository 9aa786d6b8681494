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

Seven sites shared one machine of 32 cores with other heavy work, so CPU time compares better than wall time. During each renewal
four clients sent one update after another, and none failed. "Apex" is the time from the first new seal that a site served to a
valid DNSKEY and NS there.

| | Names | Load average | First signing | Renewal | CPU at a site, first and again | Apex | Updates, median and slowest |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 100,000 | 55 | 9.8 s | 16.9 s | 13.0 s, 17.6 s | 16.8 s | 0.11 s, 0.25 s |
| Now | 100,000 | 40 | 8.8 s | 8.0 s | 12.6 s, 13.3 s | 0.2 s | 1.0 s, 1.3 s |
| Now | 100,000 | 165 | 14.1 s | 12.8 s | 11.0 s, 11.3 s | 0.1 s | 1.5 s, 2.0 s |
| Now | 400,000 | 210 | 77 s | 62 s | 46.1 s, 46.7 s | 0.1 s | 1.9 s, 3.1 s |

Updates wait behind the six batches. With less than one core for each site that took over 2 s, and two honest leaders lost their
turns for being slow. We tried going down to two batches once the oldest had waited half a second. At a load of 165 the renewal
then took 22.9 s, and updates were no faster (1.6 s, 2.5 s), so we took that out again. [Bug 57](bug-57-costly-blocks.md) has the likely reason, and the present limits.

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

The time comes from a seal, and [only with care](bug-60-expired-signatures-after-a-stop.md) from the site's clock, so a wrong date stops no site from
serving. That alone would not have closed the third of a second above, since a site that has just
started has not yet seen its peers' seals. So until it has heard from the peers in reach, it assumes that they have one of
today.

The time reaches the query threads in the view that they load anyway, so there is no new lock, allocation or clock. Under
cachegrind, a signed referral or denial took 6,064 instructions before and 6,128 after.
