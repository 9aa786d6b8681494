# A wrong date at many sites

The rules for updates, orders and keys have since been [replaced](bug-27-expired-takes-effect.md#the-rule). The table below is up to date, and
"Replays" and "Valid updates that were refused" tell of the rules before.

## The problem

With libfaketime, all seven clocks were put a year ahead for three seconds. The log's time took any step forward and none
back, so the zone stayed bogus, and took no update, for a year. Status said OK, and founding the cluster again did not help.
Five clocks were enough. And two clocks that were 15 s ahead cost two votes in silence: status promised room for two more
faults, and one more stopped all updates.

## The rules

| Value | Is | Used for |
|---|---|---|
| The date | What five sites' wall clocks say. It can go back | Seals, and the lifetimes of updates and orders |
| The steady time | The time that three sites' uptimes have reached | Every timeout of the ledger |
| The expected date | The last date that people gave, carried on by the steady time | The limit on the date |
| The reckoned date | The date without the steps that the uptimes refute | Keeping expired updates and orders out, forgetting outcomes, and the start of a new key |
| The earliest date | The last date that people gave, carried on at 63/64 of the steady time | When signatures start |
| The signing time | The latest date so far, carried on by the steady time | When signatures end, and their renewal |

- A site votes for a date within 10 s of its own and within a day of the expected date. A later one needs its
  administrator's confirmation, and an earlier one needs the operators' order in the same block.
- A signature starts 25 hours before the earlier of the date and the expected date, and ends a lifetime after the signing
  time. So it covers the true time if either the clocks or the uptimes are right, even with a lifetime of 30 s.
- An update that expires at or before its registrar's replay floor is never executed. Decisions on orders are never forgotten.

`ledger/src/clock.rs` and `outcomes.rs` have the ledger's part, and `replica/src/dates.rs` the voter's.

## Where the steady time comes from

| Option | Why not |
|---|---|
| Sum the date's forward moves, each capped | A step forward counts as time, and an outage does not. |
| The leader states it, and voters check it against their own uptime | Any tolerance is a ratchet for a hostile leader. After an outage, replicas that restarted and those that did not disagree, and refuse each other's blocks. |
| Each site keeps its own anchor, or its warden does | A replica's files do not pass to its successor. A warden that starts under a wrong date would have a wrong anchor for good. |
| **Each block carries its leader's uptime, and the ledger takes the third highest** | Chosen. No vote depends on it, so it cannot stall the log, and it is sealed, so no restart moves it. |

Only the last was built. Sites that do not lead have since come to [report their uptimes](uptime-reports.md) too. It trails by two blocks, and loses about as much at each recovery, when the replaced replica's
reading is dropped. Uptimes of two boots [are not compared](bug-51-dates-stop-the-log.md).

## Stops that no uptime shows

When all machines were switched off, a stop of 20 hours looks just like a step of 20 hours. Counting from the last seal
after each reboot would let steps add up without limit, one for each reboot. So such a stop counts as a step, and the
expected date is slewed towards the date by a sixteenth of the steady time. That has two prices. Two power cuts of 20 hours
within a fortnight need a confirmation, though neither lasted a day. And a wrong date that five sites hold for weeks, under a
critical alert, becomes the expected one. The rate is a judgment, and was not measured.

## A confirmation names a date

`--confirm-date` passes the date and the uptime of that moment to each replica of the warden. A replica then accepts that
date, carried on by the uptime, and no other. The log notes the date of its last leap, and a confirmation that covers that
date is used up. Without this, the same faulty time server could bring back a date that an order had just removed.

A leader's proposal is also its vote. So a leader with an unconfirmed date [proposes nothing](bug-170-proposal-of-a-refused-date.md), and four
confirmations are not enough.

## Replays

"Expired" used to be final because time only rose. Now the log itself refuses an update that has expired by both the date
and the earliest date, and remembers that. One that has expired only by the date is left undecided, and can be saved when
the step is over. We first refused those too, which made every update that was in flight during a step fail for good.

A floor for orders, as for registrars, could lock the operators out for as long as the date was wrong, with no order left to
repair it. Orders are rare and a decision takes 22 bytes, so they are kept instead. A registrar that is locked out gets
a new key, which lowers its floor.

## Valid updates that were refused

In six of 2,000 seeds a registrar with the true time got NOTAUTH. Each had a stop of the whole cluster, and then a step.

- In five, power was lost, so the expected date lagged by the stop. A step back then put both dates behind the truth, and a
  valid update was refused for good as not yet valid. Uptimes give no upper limit on the true date. So that refusal is now
  made only while the date agrees with the expected date, and only beyond the signing time. Otherwise the answer is SERVFAIL.
  Never to refuse would be simpler, but a registrar whose own clock is ahead would then never get an outcome.
- In one, the processes were killed for 15 hours, and the simulated uptimes ran about 1% fast. The expected date ended 17
  minutes ahead, so in a step forward a valid update had expired by both dates.
- Our first guess at that seed was wrong, but was a fault too. The steady time takes an outage in only with the third site's
  block, so the updates of the first two seemed 15 hours old. A step then had them forgotten, and raised the replay floor.
- Reading found another case. The expected date is slewed towards a wrong date, so after a step had lasted sixteen lifetimes
  of an update, valid ones were refused as expired.
- On real processes, a registrar that shared a step of an hour was locked out for an hour afterwards, by its replay floor.

All but the first are closed by the earliest date, which no step and no fast uptime takes past the true one. The price is memory: after all machines were off for some
hours, outcomes are kept for a little more than that much longer, until the expected date has absorbed the stop.

Seed 117146, one of 20,000, then showed that the earliest date could pass the true one after all. It was carried on by the steady time,
which takes one outage in by several leaps, as sites with faster uptimes come to lead. After a stop of 23 hours the first leap
agreed with the date, so the earliest date was set to the true one. Then all clocks were stepped forward, and a later leap, the
830 s by which two sites' uptimes differed, was added on top. Limiting each block's part to 10 s would have made that error small, but not
zero. Now each site's reading carries its own earliest date, from that site's previous block, and the third highest counts.

## A wrong date at one site

A site trusts its leases only for a minute after a recent seal, and judged "recent" by its own date. So a site that was a
minute ahead answered marked, and one that was behind could be fed old seals one by one. Now a seal's date counts only by how
close it is to the site's own, in either direction, at the moment when the seal arrives. When less than 40 s of trust are left,
the site has a fresh nonce put in a block. A seal whose state names that block or a descendant is younger than the nonce.

The start-up nonce alone would not do, since it says nothing of seals that come an hour later. Nor would the block's height:
stolen voting keys could finalize a false block with the nonce, below a genuine old seal.

## Other readers of the date

- The links' handshake refused a peer whose date was off, which cut a site with a wrong clock off from its leases and from
  new blocks. It no longer looks at timestamps.
- During a long disagreement the timeouts of consensus would back off to 32 times their setting, 12.8 s, which is more
  than the 10 s in which updates must resume. After a refused date they stop at 8 times. A hostile leader can use that to
  keep a network that is slower still from making progress.
- A client took a seal from the future for recent, however old it was. And after a leap, a guard accused sites that were one
  version behind of replaying an old seal.

## Dates that stay wrong for hours

While no five sites agreed, or the date awaited confirmation, views went on timing out. Simplex prunes its journal only after a
finalized block, so each left 12 kB and an open file at every site: one in 3.2 s, or 320 MB a day. With 1.5 MB free, all seven
disks were full after 400 s, and stayed full when the date was right again.

| Option | |
|---|---|
| Let the timeouts grow without limit | A site whose own clock is right cannot tell when the others' are, and updates must resume within 10 s. |
| Finalize empty blocks at the old date | The steady time would run on, and take a long stop in without a confirmation. Hostile leaders could hold the date still. |
| Stop a site's timeouts while its date is over a day from the log's | It misses three clocks that are an hour ahead, and the order that takes a date back needs views to pass. |
| **Sites report their dates, and timeouts stop while no five agree** | Chosen: `replica/src/date_quorum.rs`. It costs four small messages a second on each link. |

At first each site compared the reported dates itself, with a tolerance of 12 s to allow for their time on the way. Voters allow 10 s.
So with dates at +11.8 s, 0 and -11.8 s, views ran and none was finalized. A tolerance of 10 s would still have been a second rule, which
knows neither the delay between two other sites nor what they have confirmed. Now a report names the sites whose dates its sender would vote for,
and timeouts run if five name one site that has turns as leader. That takes a second round of reports, 250 ms.

With those dates on real processes, one run each, the vote journal grew by 7 files in 20 s before, and by none now. Updates were saved
1.9 s after the clocks were set right. The price: with three sites 11.8 s behind, an update used to get through now and then, since a voter
looks again at a block from the future while its view lasts. Now the cluster mostly waits, as it does for any larger difference.

A site's timeouts run only if it is [among those five](failing-disks.md#three-faults-that-outlast-their-cause).

Views still pile up while a hostile site reports what it does not vote for and the honest ones are no quorum, or while dates
differ by 10 s to within the few milliseconds by which a block is slower than a report.

## Measured

Seven sites on one machine with a load average of 100 to 180 on 32 cores, one run each. The time is from setting the
clocks right until `septet update` had three acknowledgments, and includes up to 1 s of libfaketime's cache.

| Step | At sites | For | Saved after |
|--:|---|--:|--:|
| +365 days | all | 3 s | 0.6 s |
| +365 days | all | 70 s | 1.4 s |
| -365 days | all | 5 s | 1.6 s |
| +20 h | all | 5 s | 2.3 s |
| -20 h | all | 5 s | 1.6 s |
| +10 min | five | 5 s | 2.2 s |
| +1 h | three | 70 s | 0.9 s |

A third of the simulator's runs end with wrong dates or a long stop (`lab/src/sim/dates.rs`), beside leaders that lie about
both times. Every new signature is checked against the true time. Of the seeds 110 to 214, 35 had a wrong date and 15 a
stop, and none broke a promise in that part. (Seed 126 broke the 2 s earlier, after a long outage with no wrong date.) With the
limit of a day switched off, seeds 111 and 114 fail. With expiry counted from the date alone, seed 115 does.

Three seeds of an earlier sweep failed in the checker, which asked for signed answers from a version whose signatures had
partly expired by its own date. It now reads such a version without DO.

## What remains

- A cluster that starts with a date which is within a day of its last seal believes it, however long it was really stopped.
- While wrong dates stop all seals, no site can prove its roster recent, so answers are marked after a minute.
- A stall of over a day needs a confirmation at each site that has not [run all the while](bug-51-dates-stop-the-log.md).
- Clocks that [come back behind from a power cut](bug-27-expired-takes-effect.md) can give effect to an update that has truly expired.
- A resharing that opens in the first two blocks after a long outage is timed out when the steady time catches up, and opens again.
- After a step forward and back, signatures last longer by the size of the step. That wears off by 84 s a day, or at once by an order.
