# No socket serves two incarnations

The warden and all its replicas shared one set of sockets. A replica that was broken into could shut them down,
filter or connect them, and that outlived its recovery: [finding 4](review-keys.md) of the review. An attacker
who moved could silence every site and never hold two at once.

| Option | |
|---|---|
| Filter the calls | A filter sees no descriptor's identity, and the replica needs `connect`, `shutdown` and `setsockopt` for its peers. |
| Check and repair at each handover | It needs a list of all that can be done to a socket, and each kernel adds to that. |
| New sockets for each incarnation, for UDP and TCP | A listener that closes resets the handshakes under way. And connections outlive a process: one that is left with `SO_REUSEADDR` cleared keeps the next listener from the port. |
| The warden relays all traffic | It would read what strangers send, and every query would cost twice. |
| **New UDP sockets, and TCP connections handed over one by one** | The next incarnation holds nothing that the last one held. |

The first four were weighed by argument, and not built.

**UDP** (`server/succession.rs`). A candidate inherits sockets with no address. When it is in force the warden
binds them, which it may since it keeps its one capability. Once [its server runs](no-marks.md#queries-that-were-held-at-a-handover) the warden gives the port's group a program that steers all
datagrams to them. The old replica has up to 150 ms to read its queues, and is retired. The warden then closes
the old sockets and removes the program, whoever set it last. If the old sockets have stopped sharing the port,
the new ones are bound once those are gone. A restart within one incarnation keeps the sockets and their queues.

**TCP and HTTP** (`server/hatch.rs`). The listeners stay in the warden. A thread for each run of a replica accepts,
and passes the descriptor on unread. The price is one more hop for each new connection, which was not measured.

**Keeping a socket alive.** The replica could not fork, but a pair of local datagram sockets can send a descriptor
to any named socket on the machine. Such pairs are now refused. A stream pair, which the runtime needs, can still
hold sockets in its own queue after the process has died, until the kernel's collector runs. The warden prompts that.

`spoil-sockets` does all of this at four sites in turn. Each is first silent on UDP, TCP and HTTP, and answers on
all three after its recovery. In the test of honest handovers none of 28,270 queries was lost, over five handovers
on a busy 32-core machine.

## What went wrong, and what is left

- The old replica first had 50 ms to read its queues. The test of 30 handovers in one process then lost a datagram
  in 6 of 24 runs on an overloaded machine: in 5 of 12 beside a test that forks, whose child holds all sockets for
  a moment, and in 1 of 12 without. It now keeps clear of the fork and waits for the queues, and passed 12 of 12.
  A replica that gets no CPU for 150 ms does lose what waits for it, which its successor used to answer.
- Queries that wait in the sockets of a dead incarnation are lost when another takes over.
- By leaving and joining the group while the warden binds, a hostile replica could split the new sockets into two
  groups, of which one got all queries until the next handover. The warden [now finds that](scouts.md#smaller-things).
- A replica of this release needs a warden of this release, and says so.
