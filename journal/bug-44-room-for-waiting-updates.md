# Bug 44: one registrar took all room for waiting updates, and pinned 1.6 GB

**How it showed.** Beside one registrar that padded its messages to 65 kB, or sent each update eight times, another registrar was told "busy" for seconds, even for an update that was long since saved.
A replica still held 1.6 GB after the first had hung up.

**The cause.** All TCP connections shared 64 MB for waiting messages. The server took from that before anyone knew whose update it was, and counted padding and copies,
which the registrar's share in the mempool does not. The mempool kept an enclosed update as a slice of its message, and counted only the slice.

**The fix.** That budget is gone. The server keeps of a waiting update only the header, zone and EDNS size that its reply needs. The mempool, which shares by registrar, bounds how many wait,
and copies an enclosed update out of its message. Its own overall limit could be filled by some nine registrars, so beyond it those with little waiting still get in, up to twice the limit.

**The tests.** `waiting_updates_keep_no_message_and_take_no_room_from_another_connection`, `a_waiting_update_does_not_keep_the_message_that_enclosed_it` and
`registrars_that_fill_the_pool_together_leave_room_for_one_with_little_waiting`.
Each failed with its part of the fix undone: the stub, the copy and the reserve. Beside the attack of `waiting-memory.py` the slowest update now takes 0.27 s, against 0.29 s in its control.
In `waiting-copies.py` nobody is turned away, and after `pinned-memory.py` the replica holds 201 MB, where it held 109 MB before the attack.

**The cost.** The bound on memory is now the mempool's: 131,072 updates, each with up to eight senders of some hundred bytes. One registrar can have about 22,000 of them.

**An attempt to break it.** A reviewer who had not written the fix read it for memory that no limit counts: padding, copies, enclosed updates, updates over UDP, and those that are decided and not yet published.
All are within the mempool's bound. Nothing was run. The test that was removed pinned the shared budget, and its successors held the room for others but not that this room has an end. `registrars_that_fill_the_pool_together_...` now does.
