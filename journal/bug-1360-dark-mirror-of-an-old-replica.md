# Bug 1360: a replica of 0.1.0 did not report a mirror that no longer heeded it

**Found by** a model that tested the fix of bug 758 for mirrors.

**How it showed.** A new mirror beside a replica of 0.1.0 refused all queries after five minutes of an outage, or at once if its clock was ten minutes off. The status said that it was linked and current.

**Cause.** That release cannot sign the mirror's nonce, and counts a mirror that goes on asking as linked.

**Fix.** A mirror keeps no link to such a replica while it lacks a recent seal, so the status warns of it. Its log says why. It calls again four times a second, and finds the replica's newest seal in the handshake.
It gives up before it fetches anything. A mirror that seemed to be fetching would never report that its site is down, and its warden would stop replacing it.

**The refusals stay.** They are the cost of [bug 758](bug-758-old-stolen-identities.md#mirrors). A replica of 0.1.0 in an outage sends exactly what a thief of its replaced identity can, so the mirror must believe both or neither.
An exception below level 8 was not built. It would bring that thief's unmarked stale answers back, also where every site is upgraded. The guide now says to upgrade a site before its mirrors.

**Test.** mirror: `a_mirror_keeps_no_link_to_a_replica_of_the_first_release_that_it_does_not_believe` fails without the fix. A relay gives its replica the greeting of 0.1.0.

**Cost.** A mirror that starts in such a time fetches its zone only once there is a recent seal.

**Reproducer.** Beside four real sites of 0.1.0, the status said "1 of 1 mirrors linked" in both cases before the fix. After it, it said "0 of 1" and warned. The mirror answered again 0.7 s after the sites were started.

**Closed.** What remained needed a site of release 0.1.0, and a release now [speaks one protocol](one-protocol.md). The code and the tests for that case are gone.
