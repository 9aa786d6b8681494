# An update's way from its socket to its acknowledgment

It follows [client-threads.md](client-threads.md). [Overloads](bug-392-many-registrars.md) have a file of their own.

## The problem

At 10,000 a second an update cost a replica 200 to 270 µs. By a profile, 60 to 70 of those lay between the client's socket and the block, and between the outcome and the acknowledgment.
Each update had three boxed futures, two channels, a place in the list of all who watch the server's phase, and entries in five B-trees. The estimate was that flat arrays would leave 20 to 25 µs, with SIG(0).

## What was built

1. **A connection has one mailbox** for all of its verdicts (`server/src/mailbox.rs`). An update takes a ticket, which is its place in a slab. The signed options of one version share a buffer,
   and a reply is written straight into the connection's output. A stopping server gives up on the whole mailbox, where each update used to watch the phase.
2. **The usual update passes the clerk.** That is one which is sent to all sites, by a proven sender that is in no rush and has nothing in the lobby. At most 64 do so before the connection
   looks at its verdicts again, so one forgery still ends it within a batch. The clerk is polled only when it has work. Both ways share one list and one rule for who is proven (`intake/submitted.rs`).
3. **The mempool's updates lie in a ring** by their numbers of arrival (`mempool/arrivals.rs`), and each registrar's in a deque. Ids and registrars are found by hash tables.
   Unchecked updates have a lock of their own, and touch the pool's once for each batch.
4. **Less is done twice.** The chair parsed each of its own blocks again for its cost. A registrar's room was looked up for each acknowledgment. Gossip and ids were hashed one at a time, and now sixteen at a time.
   With over 20 updates waiting, the search for what to pass on runs every 50 ms, unless one was sent to this site alone.
5. **A client's link is one state machine** (`client/src/link.rs`). Its two timers used to ring twice a second even when it was idle, which with 3,000 registrars and four sites was 24,000 wake-ups a second.
   Its channels took 2 kB each, and each entry lay in another cache line.

## Measured

    septet-lab bench --sites 4 --size 100000 --qps 0 --refresh off --registrars 3000 --workers 1 --seconds 16 --updates 4000

Sites and load shared four virtual cores of a Zen 5, with files in memory. **The machine's load average was 110 to 190,** and the same work cost up to half more in one run than in the next.
So the figures are scaled to a threshold signing of 12 µs an update, which none of these changes touch. They are from `perf`, over 4 s. The first run of each has one replica, and the others all four.
The last column's build also has some changes to the stable leader.

| µs an update, three runs | Before | With 1 and 2 | With 3 and 4 as well |
|---|---|---|---|
| Connections, without their system calls | 17.4, 13.4, 15.4 | 9.5, 10.3, 11.1 | 10.8, 11.0, 11.8 |
| The mempool and acknowledgments | 21.8, 22.4, 22.0 | 20.9, 20.9, 20.9 | 17.7, 16.2, 17.9 |
| The connections' system calls | 12.8, 9.2, 10.5 | 9.0, 10.8, 10.4 | 12.0, 10.8, 11.3 |
| SIG(0) | 6.8, 6.4, 6.8 | 6.6, 7.1, 6.6 | 7.0, 7.3, 6.8 |
| **All** | **59, 51, 54** | **46, 49, 49** | **48, 45, 48** |
| The load, for each update | 93, 63, 79 | 75, 82, 78 | With 5: 71, 70, 70 |

**That is 15% less, and the aim of 20 to 25 µs is missed.** The system calls and SIG(0) alone take 18. The load's gain of a tenth is within the noise, and the aim was a half.

The cost depends on how many updates share a packet. Here most registrars have one update open, and most updates need a read and a write of their own. One registrar's bulk move saved 11,000 to 11,900 a second with four sites on three of these cores.
An update then cost a replica about 60 µs in all.

## What is left, and why

No function takes more than 0.8 µs. Nearly all that remains is single cache misses: a connection that was last used a second ago has no byte in any cache.

| µs | What |
|--:|---|
| 9 | Two turns of a cold connection: its future, the fair queue, tokio's registration, and the clocks |
| 5.5 | The write. On loopback it includes the receiver's TCP |
| 4 | Lookups in the books: the account twice, floors, quota, room, and the outcome twice |
| 2.5 | A connection's first update, which is checked at once since its sender is a stranger |
| 2 | Parsing and hashing |
| 1.5 | The allocator, whose free lists hold memory that another thread has freed |
| 1.3 | The deadlines for the chair |

**Page faults are no cost here.** They took 0.3 µs of 140, with transparent huge pages set to `madvise`. The allocator took 15 µs across all stages.

## Options that were not built

- **A format for batches.** It is the only way below the system calls and SIG(0), but registrars are to keep sending plain RFC 2136.
- **Taking an outcome from execution,** in place of looking it up in the exposed version. It would save 1 µs. But that lookup is what keeps a false "saved" from following any mistake in the pool's bookkeeping.
- **Believing a new connection whose address has brought genuine updates.** An update in a batch earns its source credit before it is checked, so forgeries would keep that belief alive.
- **Tables for more than 1,024 keys.** A check takes 3.4 µs with one and 7 without, and 3,000 would take 144 MB.
- **Writing a reply from the thread that settles.** It would save a turn, and put 5 µs for each update on one thread.
- **Not reading the replies that come after the third,** in the client. They would have to be read with the next update's, and the pings could not tell a silent site any more.

## Wrong guesses

- We took the futures and B-trees for most of the cost. They were about a sixth.
- The first profiles showed 5 µs an update for closing connections. Their window had run past the end of the load.
- Short runs overstate the cost, since each of 3,000 registrars dials and is a stranger once.
