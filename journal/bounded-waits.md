# One limit on a query's wait

The limits here still stand. The leases and the handover are now those of [short-leases](short-leases.md).

P5 allows a gap of one lease time and 200 ms: 600 ms by default. [The independent check](independent-check.md)
kept finding longer ones, and its list of runs has those made for this entry. All figures are from
8-core virtual machines that ran all seven sites and the load, one run each.

## Proofs that waited twice

In the history of seed 8, no ordinary query waited over 564 ms, and proofs up to 861 ms. A proof waited over
UDP, only to be truncated, and then again over TCP for a later version. Now an answer that would wait, and is too long
for UDP, is truncated at once, with no records and no code.

That left one proof of 605 ms, at the same moment of each run. The zone was growing, so presumably it fitted
before its wait and not after. A proof that must wait now always goes to TCP. An ordinary answer that an update
makes too long can still wait twice.

## No limit was below the promise

A query could wait 400 ms for a lease and then 560 ms for a version, and its own limit was 1.2 s. The promise
hung on the replica's concluding in time that it was cut off or stalled, which [we had got wrong three
times](leases.md). Now the query's own limit is 500 ms, whatever it waits for and whatever the replica believes.
(Except on [a network far slower than its setting](review-changes.md), where it is three leases as before.)

One hostile holder must not be able to reach that limit, and could keep a version for 510 ms, by asking just
before it was late. A grant now counts from when a quorum fenced what its holder lacks, which makes that 462 ms.
Above 60 ms between sites the promise is the tighter bound: the limit is then a lease and 170 ms, and from
about 75 ms a holder can cause marked answers.

The price is that a query which would have been answered after 0.5 s is marked. That happens when a site hands
over while two others are down, since a new incarnation releases nothing for a lease time. Such
handovers gave marks before too, and the promises allow it. A new incarnation at least no longer waits up to 100 ms to
send the hello on which its grants depend.

## Marks at a handover

148 handovers in a healthy cluster, at 150 updates a second, gave no mark. A run with one site down showed
the window: eight marked answers from a site, asked in the 0.1 s in which it handed over, each after 50 to 200 ms. The
old replica had 80 ms to finish, and then marked what still waited, although a version takes longer than that at 25 ms.
That fits the four marks on [separate machines](separate-machines.md), whose history was not looked at again.

It now stays for as long as a query waits, up to 500 ms, and its warden kills it at 600 ms. Updates alone keep it for
only 80 ms, as before, because its successor grants no lease until it has gone.

## Marks under overload

We took these for leases that were renewed too late, and gave their task a thread. But the stages' times
showed another cause: execution ran so far ahead of the signers that a version stayed fenced for about 600 ms.
A fence need only go up in time for the release. Behind a backlog it now waits until the records are signed, or until
f+1 sites have fenced, so that putting it off makes nobody late.

    septet-lab bench --size 20000 --seconds 12 --updates 20000

| Marked, of 84,000 answers | 20,000 updates a second | 5,000 |
|---|--:|--:|
| Before (5687807) | 10,333 | 9,374 |
| A thread for leases; a stall is a version fenced for 1 s | 7,248 | 6,316 |
| And fences put off | 2,285 | 1,733 |
| A stall is a version fenced for 500 ms | 4,173 | 6,204 |
| A stall is 500 ms with no version exposed (chosen) | 3,848 | 2,518 |

Both loads are far more than these cores can save, and other changes came in between the rows. With 1 s, a true stall
held half a second's queries to their limit, where any further delay makes a gap. With 500 ms, a cluster that was only slow
marked at once what it could have answered. **Overload still gives marks.**

## Just after an outage

At 97828c6 three of the check's runs failed alike ([independent-check.md](independent-check.md)): within 4 s of the end of a third
fault, a query waited its whole 500 ms, and a starved machine added over 100. The recorder was held up as well, so we cannot
say whose delay it was. But that is when a replica is busiest, with all that was held up beginning at once, and 100 ms is little room.

A shorter limit at all times would let one hostile holder have answers marked. So it is 300 ms only for 4 s after a replica was cut
off or stalled, when its answers were being marked anyway. The price is some more marks in those seconds.

That mended one of the three. In the other two, at 542f5d9, all late answers were proofs, which go to UDP, are truncated, and come again
on a new connection, through the warden. Only then did their 500 ms begin. In one they came just as a new incarnation took over, which had
never been cut off. So a connection's first query now waits one lease, and not 100 ms more. The price: for a changing name it can be
marked because of one dead or hostile holder, if it comes in the first 62 ms of that holder's last lease.

## A replica that trails

At 0e4d0d8 the check on separate machines saw a site mark every answer, in four bursts, in a healthy cluster. Its machine was slow, and it
was a little behind in fencing. Such a holder gets grants of no length, and asks again every 2 ms. But it kept only the last eight grants of
each site, which is 16 ms of them. So one that trailed by more than that never reached the floor of any, and after a lease time took itself
for cut off. A unit test with a steady lag of 150 ms showed it at once. It now keeps one grant for each floor, and drops the highest first.

We had put the marks under overload down to the backlog alone. Some of them may have been this.

**That did not end the bursts.** Asks counted as in vain from when the lease last grew. But a late holder's grants have no length, and so
add nothing while its last whole lease runs. One that was late for a lease time, by however little, was cut off just as that lease ended, and
marked everything until a new grant came. We had supposed that it must have been 400 ms behind.

Now an ask is met when a quorum grants it, at any length. If the grants come and their floors are not reached, the replica is cut off after
two lease times, so that its queries get their usual wait first. Hostile sites can feign that, and gain 400 ms in which queries wait before they are marked.
