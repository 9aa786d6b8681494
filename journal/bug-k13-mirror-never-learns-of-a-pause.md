# Bug K13: a mirror never learnt of a pause that it had missed

**Found by** a model that wrote none of the code, in the journal of subleases.

**How it showed.** A mirror that sets `never_paused`, or whose timekeeper is paused with it, gave stale answers after every pause. A site does so only after the first.

**Cause.** A site's peers say when they heard its asks. A replica's replies to its mirrors had no time.

**Fix.** Each reply says when the replica heard the ask. If 20 ms more lie between two such moments than have passed at the mirror, the mirror stood still. It uses the sites' `PauseWatch` for that, with one witness in place of f + 1.
It then goes by no sublease again. Its warden tells each later process, and keeps the file `missed-pause`.
A mirror that is paused together with its replica learns nothing in this way. But that replica learns it from its peers, and then has no lease by length to share.

**Left.** The answers after the first such pause can still be stale, as at a site. A real mirror with `never_paused` denied a saved name after 17 of 20 pauses before, and after 1 of 20 now.

**Cost.** Eight bytes in each reply, under protocol 10. A hostile replica can make its own mirrors ask about each batch until the file is deleted. That adds their round trip, which is under 2 ms wherever subleases are used.

**Test.** protocol: `its_replicas_replies_show_a_mirror_a_pause_and_no_delay_feigns_one`.
