# Bug 676: a thief could have its successor blocked for a flood

**Found by** a model that read the replica's code. It was not played on processes.

**Cause.** Each site had one ration of bytes in a lane, and whichever of its incarnations exceeded that was blocked for 10 s. A hostile replica could keep the ration at its edge, so that its candidate's next message was the one too many.
The ration of blocks that a peer may ask for was shared in the same way.

**Fix.** Each incarnation has its own rations. Those that are paid off are forgotten when a new peer comes.

**Test.** replica: `a_replica_that_uses_up_its_ration_leaves_its_successor_a_whole_one`.

**Cost.** A hostile site gets one ration for each of its incarnations that its peers admit, so twice as much during its recovery.
