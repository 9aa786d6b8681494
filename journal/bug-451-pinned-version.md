# Bug 451: a peer's connection kept an old version in memory

After a restart and 600,000 updates, replicas on [seven machines](seven-machines.md) had 2.0 GB of segments mapped for a zone of 1.0 GB, and took 3.6 GB in all.
So something held a version from their start, and with it every segment that had been replaced since.

We found one holder by reading. The request `Newest` pins a version, so that the peer can fetch its parts. The pin lasted as long as the connection, and a peer that goes on to follow steps keeps that for good.
A request for steps now lets the version go. `a_caller_that_goes_on_to_follow_steps_keeps_no_version_in_memory` covers it.

An honest peer asks for `Newest` on such a connection only after a step has failed its check. So the holder in that run was more likely the record of the outage at the start,
which was freed by another change at the same time (bug 469). We did not measure the two fixes apart.

A hostile peer can still keep a version pinned, by asking for its parts.
