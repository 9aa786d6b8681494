# Bug 2071: each pause in an overload let a new flood in

**Found by** a model that measured overloads.

**How it showed.** In an overload of four sites on too few cores, the limit on the queue jumped every few seconds from 400 ms of work to none, or to 3,400 ms. The queue grew at each jump, to 33,000 updates.

**Cause.** An outage is no overload, so the limit was lifted when no version had come for a second. A change of chair does that on a slow machine. What remained was the limit for the start of a flood, which is 20,000 updates because nothing is known of the machine then.

**Fix.** For 10 s after an overload the machine counts as measured, and the limit for a flood is twice the most that it has lately proven (`mempool/window.rs`).

**Cost.** An outage within 10 s of an overload has part of its backlog turned away, until those 10 s are over.

**Wrong guess.** That this was the whole cause. With this fix alone the queue still grew to 22,000, which showed [bug 2070](bug-2070-a-batch-passes-the-share.md).

**Test.** replica: `an_overload_makes_blocks_small_and_then_the_queue_short_until_it_is_over`. It used to expect the limit to be lifted by a pause 2 s after the overload. It now expects that for an outage before one, and 10 s after one.
