# The journal

One file for each decision: the problem and how we knew, the options with their numbers, the choice, and what we
got wrong. Each was written when the decision was made, and its figures are of the code as it was then.

**Ordering**

- [clocks](clocks.md): why no timer runs on the wall clock.
- [wrong-dates](wrong-dates.md): the log's date and its steady time, confirmations, and replay floors.
- [ordering-engine](ordering-engine.md): Simplex, without marshal, and with a clock that slows down.
- [overlapping-rounds](overlapping-rounds.md): each delay and flush of an update, and the one that could go.
- [slow-leaders](slow-leaders.md): who loses its turns, and what each attack costs.
- [burnt-turns](burnt-turns.md): why two hostile leaders cost more than two timeouts, and dead ones less.
- [view-timer](view-timer.md): four rules for timeouts, and benching that ends no epoch, against none.
- [unsealed-versions](unsealed-versions.md): taking the seal off an update's path.
- [unfinalized-views](unfinalized-views.md): views that are never finalized used up every descriptor, and now slow down until the absent site returns.
- [vote-journal](vote-journal.md): one file for all views, where Simplex wants one for each.
- [long-outages](long-outages.md): five ways in which catching up stalled, and why no simulation had shown them.
- [link-budgets](link-budgets.md): how much is read from a peer, so that a flood costs little.
- [fairness](fairness.md): sharing by cost, the limits on a block, quotas, and shedding load.
- [rush](rush.md): who waits when a crowd of refused attempts needs more cores than there are.
- [update-tail](update-tail.md): what made the slowest updates slow, and the least time between blocks.
- [limits-under-load](limits-under-load.md): a window that follows the machine, overload, races for names, and a cheaper load generator.
- [update-batches](update-batches.md): checking, acknowledging and passing on updates by the batch, and blocks that follow the load.

**The key**

- [signature-scheme](signature-scheme.md): deterministic two-round Schnorr against FROST, ROAST and RSA.
- [simd](simd.md): eight curve operations at once, and what guards against a mistake in them.
- [period-keys](period-keys.md): what added up across key periods, and the keys that end with one.
- [tickets](tickets.md): why a ticket carries a seal.
- [token](token.md): how the warden uses a PKCS#11 token, and why in a process of its own.
- [charter](charter.md): why a replica trusts the zone key.
- [handover](handover.md): replacing a replica without a gap.
- [warden-machine](warden-machine.md): how seven wardens erased the zone, and the state machine that replaced them.
- [confining-the-replica](confining-the-replica.md): keeping it away from its warden's key.
- [sandbox](sandbox.md): a list of allowed system calls, and a reserve on the disk.
- [starving-the-successor](starving-the-successor.md): why a restart is not enough, and who answers on a full disk.
- [scouts](scouts.md): why the warden checks seals, and how it tells a hostile candidate from a lack of quorum.
- [crowded-ports](crowded-ports.md): a third attempt on the key and on recovery, and the replica that took its site's places at every peer.
- [blind-scouts](blind-scouts.md): a fourth attempt, four ways to blind the scout, and why the replicas are paused for it.
- [sockets](sockets.md): why no socket serves two incarnations.
- [rescue](rescue.md): what three survivors can do.
- [pending-cards](pending-cards.md): moving a site without taking a working one out.
- [administrators](administrators.md): who must approve a change in who holds the key.
- [irreversible-commands](irreversible-commands.md): what each command that cannot be undone checks first.

**The zone**

- [execution-cost](execution-cost.md): from a notarized block to a sealed version in half the time.
- [zone-structure](zone-structure.md): the shape of the trie.
- [store](store.md): a journal and an image, against two databases.
- [inheritance](inheritance.md): why a new incarnation reads the old folder, and when a file may be deleted.
- [failing-disks](failing-disks.md): answering on a full disk, following volumes that go and come, noticing one that has gone back, and stalls that outlasted their cause.
- [few-sources](few-sources.md): fetching a version that only one peer holds.
- [freeing](freeing.md): removing gigabytes without holding up a flush.
- [memory](memory.md): what a replica holds besides the zone.
- [draft-ignores-signatures](draft-ignores-signatures.md): executing ahead of signing.
- [zone-file-reader](zone-file-reader.md): why the tokenizer is ours.
- [update-limits](update-limits.md): what one update may cost.
- [operator-actions](operator-actions.md): refusals that stay final, and where history lives.

**Answers**

- [query-path](query-path.md): building each answer from a compact leaf.
- [leases](leases.md): what the design's freshness rule left open.
- [short-leases](short-leases.md): what a hostile holder can cost, and a handover that marks no answer.
- [no-marks](no-marks.md): a link that stalls, a successor without links, and queries that were held at a handover.
- [fenced-facts](fenced-facts.md): why a registrar can no longer make all referrals wait, and a shortcut that broke a promise.
- [deferred-nsec3-fences](deferred-nsec3-fences.md): an NSEC3 record that keeps changing delays acknowledgments, and not other names' queries.
- [waiting-room](waiting-room.md): where queries wait, and what the check costs.
- [bounded-waits](bounded-waits.md): one limit on all of a query's waiting, and the marks at a handover.
- [long-stops](long-stops.md): renewing an expired zone, and what is answered meanwhile.
- [rollback](rollback.md): how a client finds out that the whole cluster was restored.
- [guard-modes](guard-modes.md): `fresh` against `nearest`.
- [acknowledgments](acknowledgments.md): signed verdicts, and whose signature counts.
- [forged-datagrams](forged-datagrams.md): whose update is checked next.
- [dead-connections](dead-connections.md): telling a slow site, or client, from one that has gone.
- [rate-limit](rate-limit.md): its table.
- [strangers](strangers.md): sharing connections and CPU time by address, against a flood from a thousand.
- [unsafe-names](unsafe-names.md): legal updates that harmed others, and what strangers could get from the public ports.
- [secondaries](secondaries.md): which versions an IXFR can start from.
- [ending-processes](ending-processes.md): how nothing is left running.

**Measurements**

- [benchmark](benchmark.md): what it measures, and how it knows that an answer is right.
- [baseline](baseline.md): the first whole version.
- [update-path-measured](update-path-measured.md): the rewritten update path on real processes, and why large updates weigh more.
- [update-speed](update-speed.md), [query-speed](query-speed.md), [recovery-speed](recovery-speed.md).
- [long-links](long-links.md): a window of requests, so that a transfer fills a link between continents.
- [query-crew](query-crew.md): fewer, fuller query threads, and what the kernel keeps.
- [larkspur](larkspur.md): the full load, for twenty minutes.

**Checks**

- [independent-check](independent-check.md) and [separate-machines](separate-machines.md): every run, failures too.
- [starvation](starvation.md): attacks on the 2 s, three quick fixes, and what still worked.
- [congestion-control](congestion-control.md): between continents BBR delays blocks, and CUBIC stalls when packets are lost.
- [searching-attacker](searching-attacker.md): an attacker that composes small moves, and the bounds that it broke.
- [late-replies](late-replies.md): the wrong answers that were right.
- [aimed-faults](aimed-faults.md): a fault at every step of the disk, and why 10,010 seeds had missed a total loss.
- [small-and-emptied-disks](small-and-emptied-disks.md): no third copy of the zone, and a zone that is left in memory only.
- [operators-mistakes](operators-mistakes.md): folders exchanged under a warden, keys that nobody holds, and addresses that nobody reaches.
- [stalled-seeds](stalled-seeds.md): nine stalls in which the simulator had ruined one site too many.
- [hostile-replicas](hostile-replicas.md), [simulation](simulation.md) and [fuzzing](fuzzing.md): what each found.
- [models](models.md): searching every state of the warden and of the key, and the faults that it found.
- [review-keys](review-keys.md) and [review-freshness](review-freshness.md): each Rule, where it is kept, and its test.
- [review-changes](review-changes.md): the later changes, and each test that changed with them.
- [review-of-tests](review-of-tests.md): each test that changed with short leases and fair shares, and five that had become weaker. Later, the attackers that a new defence had blunted.
