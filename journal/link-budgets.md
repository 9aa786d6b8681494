# How much is read from a peer

## The problem

`flood` was the one attack that never stopped costing ([slow-leaders.md](slow-leaders.md)). The limits were fixed,
so they had to lie above an honest peer's traffic at full load: 64 MiB a second in each of seven lanes, and up to
20,000 messages. A flooder kept just below them. It also went on taking leases and fencing late, which was 63 ms
of an update's mean time.

## The options

Only the last was built.

- **Lower fixed limits.** What is far too much at 300 updates a second is too little at 10,000.
- **Cut off whoever has been named.** A careful flooder tells no lie that can be proved.
- **A budget relative to the other peers.** Honest sites send much the same, whatever the load, and two hostile
  ones cannot raise what the third busiest sends. A peer may send three times that. On top comes a floor for what
  one honest site may have to send alone: asks when it has no lease, and the updates of clients that tell only it.

Beyond its budget a link is not read, so nothing more is decrypted or decoded (`replica/src/budget.rs`). The rest
of the rules keep that from starving an honest peer:

- What piles up in a partition comes at once when it heals. So a silent peer saves its budget, for up to a minute.
- A link that is held back for a second is closed, without blame. An honest peer's backlog goes with it.
- Only a peer whose next link ends alike is named, and left unread: for 10 s, and twice as long each time, up to 160.
- The budget is an incarnation's, so that a flooder cannot keep its clean successor out.

A leader whose link is held back counts as silent, and is not waited for ([burnt-turns.md](burnt-turns.md)).

## Measured

Seven sites on a quiet 8-core virtual machine, 25 ms apart, at 300 updates a second, with sites 6 and 7 flooding.
One run of 40 s before, and two of 50 s after, on another such machine. Each has a clean run beside it.

| | p50, ms | p99, ms | Max, ms | p99 after 30 s, ms | Cores an honest replica |
|---|--:|--:|--:|--:|--:|
| Before, clean | 201 | 235 | 253 | 239 | 0.30 |
| Before, `flood` | 303 | 645 | 743 | 705 | 0.53 |
| After, clean | 222 / 209 | 317 / 250 | 375 / 274 | 274 / 242 | 0.39 / 0.37 |
| After, `flood` | 217 / 211 | 561 / 456 | 784 / 681 | 267 / 247 | 0.39 / 0.36 |

Both are named within three seconds. The p99 of the whole run is still twice the clean one: whenever a flooder is
heard again, it gets a lease and lets it run out.

Part of the gain is the lab's. Its delay used to make every site call from one address, so the flooders had all
seven sites' ration at each transfer port. Each site now has its own, as on separate machines. The two changes
were not measured apart.

## What is left

The floor is 1,000 messages and 28 MB a second, and a flooder that keeps within its budget is read for good. No
behaviour of the lab does that yet. The floor for bytes is that high only because gossip has no lower limit of its
own, and a hostile registrar could otherwise have an honest site held back.
