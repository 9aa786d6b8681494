# Leases, as first built

[short-leases](short-leases.md) has since replaced the lengths, the rules for late holders, and the start of a new incarnation.

## The problem

Replicas learn of a commit at different moments. The baseline had no leases, and its benchmark counted 7 to 178
stale answers in each run with seven replicas up. The design's rule was modelled and we kept it, clause for
clause (`replica/src/fresh/leases.rs`). What follows is what the design left open, or had wrong.

## "A block proposed since I started"

A restarted replica may grant only after it has fenced such a block, and cannot tell one by its time, which is
another site's clock. Waiting for its own block would take a lap of the leaders, and for ever if it has lost its
turns. So it gossips a random number, the next leader includes it, and seeing it executed is the proof.

## Who fences late

A holder of a grant can delay every update by a lease time. The design gives a late one grants of zero length,
and does not say who is late. A fixed limit is either too wide to protect the p99 or trips at every hiccup, and
each trip puts a round trip on 120,000 queries a second. So a holder is late 50 ms after a quorum has fenced, and
then gets no new lease until it has caught up. The time for which it held others up is a debt, forgiven at one
part in 200. At one and a half lease times it gets leases of 80 ms for a minute, and asks every 20 ms. One crash
stays below that.

At first that minute had no leases at all. Then, on a machine with too few cores for its load, two honest replicas
ran up the debt and sent every query through the waiting room, with a p99 of 1.1 s. A short lease keeps them on the
fast path, and costs the others little more than the 50 ms that any holder may take.

## Handing a lease back

A grant is honoured even after its holder has left the roster, so as designed every handover would stall all
updates for a lease time. An incarnation that retires now stops answering and says so, and its links stay up for
one lease time so that it can. One that does not say so is waited out.

## When to stop waiting

We got this wrong three times, and the independent check found each:

| Seen | Cause | Now |
|---|---|---|
| Queries for changing names waited 1 s when a quorum was lost | Being cut off ended only the waits for a lease | It ends every wait |
| All queries waited up to 1.7 s when a partition healed | Grants for old asks, of no use, ended the cut-off | It ends with a grant for an ask made since |
| Every query waited 1.2 s, with two hostile sites and a third cut off | Hostile sites granted, and did not sign | Only usable grants count, and a version that stays fenced for 560 ms ends the waits too |

The last limit is more than a lease time, because a hostile holder alone can keep a version fenced for about
510 ms. So where leases last and signing does not, the gap was 560 ms and not 400.
That was still wrong: see [bounded-waits](bounded-waits.md).

Healing was also slow for a reason that had nothing to do with leases. A link that is over its rate limit is
read at that rate, and gossip was limited to twice its usual rate. What had piled up in 6 s took 3 s to read.

## Answers that cannot be marked

A query without EDNS has no place for an Extended DNS Error. It gets SERVFAIL where another would get a marked
answer. Serving it unmarked would break P2 without a word.

## Old rosters

A replica that has been cut off for an hour would take grants from keys that have all been replaced, and perhaps
stolen one by one. It now trusts no grant while its newest block is over a minute old by its own clock. A wrong
clock could only make answers marked. [A nonce](wrong-dates.md#a-wrong-date-at-one-site) has since removed that cost.

## Measured

At commit `3cb9fa5`, with seven sites, 20,000 delegations, 300 updates a second and 1,000 queries a second for each
replica, some for names that are changing. One short run each, four at a time, each on 8 cores of a quiet 32-core
virtual machine. No answer was wrong, stale or marked.

### Holding negative answers

    experiments/update-speed/run negative results.jsonl --more "--size 20000 --seconds 10"

| Between sites | Denials | Update p50, ms | Update p99, ms | Query p50, ms | Query p99, ms |
|---|---|--:|--:|--:|--:|
| 0 | not held | 35 | 63 | 0.22 | 1.6 |
| 0 | held | 34 | 64 | 0.23 | 5.0 |
| 25 ms | not held | 213 | 247 | 0.22 | 36 |
| 25 ms | held | 213 | 248 | 0.33 | 82 |

`--hold-negative` costs updates nothing, and doubles or triples the queries' p99.

### The lease length

    experiments/update-speed/run leases results.jsonl --more "--size 20000 --seconds 8 --kill-at 4"

One replica is killed in the middle, so that its lease must be waited out. The length is 200 ms plus eight times
`--site-delay`, here 5, 25, 50 and 100 ms. The ordering timeouts follow that setting too, and are not told apart.

| Lease | No delay: update p50, ms | Max, ms | Query p99, ms | 25 ms: update p50, ms | Max, ms | Query p99, ms |
|--:|--:|--:|--:|--:|--:|--:|
| 240 ms | 34 | 232 | 1.6 | 217 | 516 | 28 |
| 400 ms, the default | 35 | 380 | 1.5 | 220 | 666 | 28 |
| 600 ms | 36 | 534 | 1.5 | 220 | 789 | 34 |
| 1,000 ms | 39 | 984 | 1.9 | 225 | 998 | 35 |

A death holds updates up for about one lease, and a longer lease bought nothing here. What it is for, a network that
stalls now and then, these runs do not have.
