# A mirror's lease of 4 ms

**The problem.** A mirror asked its replica after each batch of queries. That added a round trip to every answer, 0.2 ms on loopback and up to 3 ms at the p99, and up to 4,000 asks a second at the replica.
[Leases for mirrors](mirrors.md) had been rejected, because one slow holder of a 160 ms lease raised the p99 of updates from 171 to 309 ms. That trial was of the wrong length: within a site a few milliseconds will do.

## The design

A mirror with [an outside clock](outside-clock.md) asks about every 2 ms while it has queries. Each reply covers 3.8 ms from when its ask left, and no more than is left of the replica's own lease.
The replica pushes each fence at once, and waits for no mirror. It only must not let the fence take effect anywhere until those *subleases* have run out.

| How to hold the fence back | Verdict |
|---|---|
| Delay the messages to the peers | Wrong. A replica concludes from its own fence and its peers' conditional releases that a version is released, and would show and acknowledge it with no message of its own |
| Delay the messages, the acknowledgments and the replica's own view | Wrong too. One mirror would show a version that another has not fenced. And each step on an update's way would pay again |
| **Delay the report of what is fenced, to the peers and to the replica itself** | To its grantors, a replica and its mirrors are then one holder, so the argument for leases is unchanged. Each fence pays once |

Only the third was built. The other two failed on paper.

The delay counts from after the view is out, not from when the step began: a thread that is held up between the two could otherwise hand out a sublease under the old view.
It applies only while views offer subleases, and they do only for 2 s after a mirror has asked for that. A mirror asks only if it has a clock, has had a query in the last second, and is under 1.9 ms away. So other sites pay nothing.

A sublease of 5 ms would have cost 6.2 ms, with the allowance for drift and timers that round up to a millisecond. Hence 3.8 ms.

## Figures

| | Without subleases | With them |
|---|---|---|
| An update in the simulator, p50 and p99, ms | 147, 179 | 152, 183 |

That is `septet-lab sim --seed 1 --measure --delay-ms 25 --mirrors`, with `--clock shared` and `--clock timekeeper`, at 300 updates a second. Each site has a mirror, and one a hostile mirror too.
With real processes on a crowded machine, a mirror with a timekeeper gave a referral in 0.26 ms at the p50, and its site in 0.29 ms.

## Limits

- In an outage a mirror asks about each batch, as before.
- A mirror has no f + 1 peers to show it a pause that its clock has missed.
- A version whose NSEC3 fence is [deferred](deferred-nsec3-fences.md) has two fences in turn, and its acknowledgments can pay twice.
