# Bug 13: one hostile site stopped all updates with blocks of empty updates

**How it showed.** A site sent two others 24 MB a second of blocks, which is within its budget. Of 150 updates, over 100 were not saved in 10 s,
and four in five answers were marked (`crumbs.py`, and the behaviour `crumbs`).

**Cause.** An empty update takes four bytes on the link, and a hash to name. Every offered block was decoded and hashed on the one thread that reads the
links and votes. The budget counts bytes and messages, and the sender chose how much work a byte was.

**Fix.** `replica/src/inbox.rs` is a fair queue. In each lane every incarnation has a bounded queue of its own, and the one that has cost least goes first.
Blocks and gossip are served on a thread each. There a peer is charged the CPU time that its message has really taken, and gets a fifth of the thread at most.
Measuring the work covers forms that nobody has thought of, which a least length for an update would not. Blocks that give way are now freed outside the
lock that the voting thread takes.

**Tests.** `blocks_of_empty_updates_cost_their_senders_ration_and_not_the_voting_thread` measures the threads of a real victim.
It fails with the ration off and the blocks back on the voting thread. The tests in `inbox.rs` check the ration and the order, and fail with one queue for all.
`crumbs.py` now gives 0.11 s for the slowest of 150 updates, and no marked answer.

**Cost.** A block changes threads once more on its way to the vote, and a replica has one more thread. No format or protocol has changed. The simulator's schedules have, and the search for
the planted bug `stalled-fetch`, which had found it by a chance of timing, now looks in several rounds.

## What each kind of message can cost

A link carries about 1,000 messages and 28 MB a second from each incarnation, and a site can have four. The figures are what two hostile sites added to one real victim,
in cores, with about 800 messages or 24 MB a second each: in all, and on the thread that votes. They are from single runs of 10 s on busy cores, where a peer gets less than its
ration. No answer was marked in any. The rows without figures are by reading.

| Message | Its dearest form | Thread | What bounds it | Measured |
|---|---|---|---|---|
| Any | 28 MB a second to decrypt | votes | The link's budget | 0.04 on that thread |
| `Block`, `Ancestors` | 131,072 empty updates | blocks | The ration | 0.36, 0.04 |
| The same | An order with 400,000 strings | blocks | The ration. It is dropped once it is decoded: see below | 0.25, 0.03 |
| A leader's own block | 2 MB of hellos, or 512 kB of tangled updates | votes | It is judged, written and forwarded once in that leader's turn. Parsing stops at the block's limit of cost, and 17 signatures are checked at most | Every site alike. The slowest update took 1.0 s, with that order while it was still accepted |
| `Want` | 2 MB of blocks for 34 bytes | blocks | 8 MB a second for each site, and the ration | 0.02, 0.02 with small blocks |
| Gossip: `Updates` | 16,000 labels in each kilobyte | gossip | The ration | 0.37, 0.04 |
| Gossip: `Notice` | A signature, or a ticket's seal | gossip | The ration | 0.01, 0.01 with acknowledgments |
| Gossip: `Hello`, `Date` | A set of sites | gossip | One entry for each site | |
| Vote | One signature | votes | One of each kind in a view | |
| Certificate | Seven forged signatures | votes | After 32 in a second the link is cut for 10 s | Under 0.01 |
| Either, of a later epoch | The same, all at once | votes | 32 for each peer: [bug 55](bug-55-forged-certificates.md) | |
| Either, at a candidate | The same | votes | One forgery for each peer and epoch. A genuine vote costs one check | |
| Repair | A certificate to send | votes | 500 a second. An answer is verified only if it was asked for | |
| Signing packet | 1,024 entries under a false tag | votes, or the batch's | One hash. A true tag counts once in a round, and a repetition once in a retry | 0.05, 0.04 |
| Lease | A new run, with 16 false tags | leases | 1 kB, and peers take turns | 0.01, 0.01 |
| A connection | To open and to reset | its port's | [Bug 15](bug-15-knocking.md) | 0.84, 0.02 |
| Transfer request | Steps, or a ticket to verify | transfer server | 16 MB or 1,000 requests a second for each site | |
| Transfer reply | A false step | pipeline | That is bug 48 | |

What a hostile leader's *accepted* updates cost the signers is [bug 57](bug-57-costly-blocks.md).

## An attempt to break it

An independent reviewer read the queue and the rations, and compared two flooders in the simulator before and after the fix. The slowest update took 467 ms, against 493 ms.

- **A gap, now closed.** An order may have 16 kB, but one in a block could have 2 MB. Decoded it takes several times as much, and two sites that only offered such blocks added 340 MB to a victim.
  As leaders they also had honest sites store and forward them. A block with such an order is no longer held. `no_block_is_held_whose_mandate_is_larger_than_a_valid_one` fails without that.
  The memory was not measured again.
- **Not played.** A message that is being served is not interrupted, and a peer that has been quiet goes first. So an honest block can wait for a few dear hostile ones, which comes out of a view's 60 ms of slack.
- **The search for `stalled-fetch`** is not a retry: every round is deterministic, and the case that it finds must replay, and pass without the planted bug. The old test needed one find among all cases of round 0 with five victims and
  lost disks, and the new one needs one among at most 96. Of rounds 0 to 2, two found it, each in under 30 s of CPU time. If no round does, the test takes about ten minutes of CPU time to fail.
