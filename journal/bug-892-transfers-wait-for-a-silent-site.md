# Bug 892: one silent site made a guard's AXFRs queue

**Found by** a model that tested the clients.

**How it showed.** With one of four sites paused, an AXFR of a tiny zone took 6 s, and the last of eight took 25 s.

**Cause.** Each transfer asked all sites for their fences, and then for their status. Both times it waited 3 s for the silent one, and transfers take turns.

**Fix.** Exports and transfers wait for 2f + 1 sites, of which f + 1 are honest. The rest get as long again, and 100 ms. Waiting for only f + 1 would let one liar's fence fail the transfer.
If nobody vouches for a version, an export still waits for every site's status, since the heights are then all that it has.

**Cost.** Beside a silent site each of the two steps still takes 100 ms, and leaves a thread waiting for 3 s.

**Test.** client: `an_export_does_not_wait_for_a_silent_site`.
