# Bug 210: a site that restarted during its unsealed handover could refuse in an outage

It took more than f faults, and no answer was wrong.

**How it showed.** `new_seeds_keep_every_promise` drew the seed 3086339572, which has four sites. Site 4's handover was final and not sealed when a partition left it only site 1 in reach. Both served marked answers for 16 s.
Then its warden restarted the old replica, since the recovery was held up, and after that the candidate. From then on site 4 refused.

**Cause.** A replica starts its engine only when a quorum has answered its mark, so neither process learned again that the handover was final.
Site 1 knew of it, so its pledge did not count with that of the old incarnation. The new one gave none, since by its own state it was not in force.

**Fix.** The rule for counting pledges is unchanged. What was missing is that the survivors agree on the roster.

- **In an outage a replica goes by any handover that is proven final, whether or not it has executed it.** The proof is a finalization, from its own vote journal or from a peer. The roster comes from the copy of the ledger on which it works out its doubts.
- A replica that knows of an unsealed handover answers the first question from the earlier epoch with that finalization. An observer makes one from the votes that it counts.
- The asker fetches the blocks that it lacks, and holds them in memory only. Until it has them all it pledges as before.
- A site that is absent stays so when the roster changes, unless it is the one replaced. Otherwise the survivors would refuse for 2 s more.

Executing the block was rejected. The replica would then start no engine for the old epoch, which its peers may need, and would sign before its disk had been checked.

**Tests.** `a_site_that_restarts_during_its_unsealed_handover_serves_in_an_outage` plays the scene in the simulator, and restarts the old replica, its successor and two other survivors in all combinations. Ten of the 16 failed without the fix.
`an_absence_outlasts_the_handover_of_another_site_and_no_break` covers the last point. The simulator's demand that three survivors serve used to leave out a site whose replica had been replaced, and now counts it if its successor is sound.
The seed was run again with the first three points. It came to the same scene at the same instant, and passed. It is now among the fixed seeds.

**Tried against it,** by reading. A false proof costs the asker one verification for each site and epoch. A true one whose blocks are withheld changes nothing. One from a site with another history is ignored.
The reading also found [bug 240](bug-240-restart-forgets-a-handover.md).

**Cost.** A question has one byte more, and there is a new answer, so the transfer protocol has changed. The first pledge from a later epoch comes one round trip later. A replica may hold up to 512 more blocks in memory for each proof.

## An attempt to break it

Another model attacked it as two hostile sites with old keys, beside restarts and cuts.

| Attack | How | Result |
|---|---|---|
| A genuine proof from a history that a rollback has lost | Run | It worked: [bug 241](bug-241-handover-of-a-lost-history.md) |
| A power cut between the release of a handover and its storage | Run | It worked: the rest of [bug 240](bug-240-restart-forgets-a-handover.md) |
| The same scenes in a later epoch, where [votes are bound to its first block](bug-96-replayed-finalization.md) | Run | They hold: `a_handover_is_proven_in_a_later_epoch_too`. Three of its four cases fail if a proof is checked against the genesis. Every other scheme is made with the epoch's anchor too, by reading |
| Many proofs, or false ones | Read | One is verified for each site and hearing, and not on the thread that votes. A proof cannot restart the hearing unless it ends an epoch |
| False or endless ancestors | Read | Each block is fetched by its digest, and none from more than 512 above the seal |
| A proof under stolen keys of earlier periods | Read | It needs five votes of the roster of the asker's own epoch |
