# The journal

One file for each decision: the problem and how we knew, the options with their numbers, the choice, and what we
got wrong. Each was written when the decision was made, and its figures are of the code as it was then. All reviews and attempts to break a fix were made by language models.

## Start here

Read [the design](../docs/DESIGN.md) first, and then these decisions in this order. They explain most of today's code.

| | Decision | The question that it settles |
|--:|---|---|
| 1 | [The signature scheme](signature-scheme.md) | How do three of seven sites sign a large zone without anyone holding the key? |
| 2 | [The ordering engine](ordering-engine.md) | Why do the sites agree on updates by Simplex? |
| 3 | [The zone's structure](zone-structure.md) | How is the zone held, so that one signed hash proves every record? |
| 4 | [The store](store.md) | Why a journal and an image, and no database? |
| 5 | [Leases](leases.md), and [why they are short](short-leases.md) | How does a site know that its answer is current, without a message for each query? |
| 6 | [The guard's modes](guard-modes.md) | How does a resolver get a fresh answer while it trusts no single site? |
| 7 | [The handover](handover.md) | How is a replica replaced every ten minutes without a gap in service? |
| 8 | [The warden's state machine](warden-machine.md) | How did seven wardens erase the zone, and what prevents that now? |
| 9 | [Keys that end with a period](period-keys.md) | What could a thief add up from break-ins at different times? |
| 10 | [The witness](witness.md) | How does a site find out that its disk was restored? |
| 11 | [The rescue](rescue.md) | What can three survivors still do? |
| 12 | [The stable leader](stable-leader.md) | Why does one site, the chair, lead for as long as it meets its deadlines? Older files describe rotating leaders. |
| 13 | [Early fences](early-fences.md) | How do leases stay off the path of an update between far sites? |
| 14 | [Following a primary](follow.md) | How does a registry use Septet and keep its own primary server? |
| 15 | [The simulator](simulation.md) | How is a whole cluster tested under faults, and what did that find? |

The rest of this page lists [all decisions by subject](#all-decisions), the [failures that were never diagnosed](#failures-that-were-never-diagnosed), and [the bugs](#bugs).

## All decisions

**Level 10**

- [level-10](level-10.md): what it changes, and what commit 82180db4 stored.
- [dependable-ci](dependable-ci.md): a test run that fails only for a reason.
- [bug-round-at-level-10](bug-round-at-level-10.md): what was found, fixed and left, and the checks of the result.
- [review-of-changed-tests-at-level-10](review-of-changed-tests-at-level-10.md): the check of the tests that changed since that commit.

**Since release 0.2.0**

- [one-live-level](one-live-level.md): old rules in one folder, and a cluster that raises its own level.
- [one-protocol](one-protocol.md): no mixed releases, and an upgrade in two groups.
- [cost-of-level-9](cost-of-level-9.md): what that cost against 0.2.0, and a regression that was not one.
- [early-fences](early-fences.md): blocks are fenced and released while the sites vote on them, and what keeps queries from waiting for ordering.
- [figures-with-early-fences](figures-with-early-fences.md): updates and answers against 0.2.0 on a quiet machine, and the targets that they miss.
- [outside-clock](outside-clock.md): how a machine rules out a pause without asking its peers, and the pauses in qemu.
- [subleases](subleases.md): a mirror's lease of 4 ms, and why only the report of a fence is delayed.
- [private-proofs](private-proofs.md): proofs that show only what their answer reads, and the salt that hides owners.
- [packed-segments](packed-segments.md): a delegation in 110 bytes, and what unpacking costs.
- [chain-of-changes](chain-of-changes.md): history and outcomes leave the trie's many entries. The archive, and `sync` without limits.
- [group-commit](group-commit.md): votes share their flushes, and why each still takes two.
- [uptime-reports](uptime-reports.md): the log's time under one leader.
- [rejoin-in-terms](rejoin-in-terms.md): the rejoin, when votes run ahead.
- [nullify-ahead](nullify-ahead.md): its rules and their model, before it is built.
- [where-the-time-goes](where-the-time-goes.md): the whole job on seven machines, phase by phase, against the limit that distance sets.
- [stable-leader](stable-leader.md): one leader with a deadline for each update, against rotating leaders.
- [chair-keeps-its-seat](chair-keeps-its-seat.md): lost proposals are sent again, and the best chair returns by itself. What came of each test that the stable leader had weakened.
- [loss-and-restarts-at-the-seats](loss-and-restarts-at-the-seats.md): heartbeats say who cannot vote yet and which links stall. One limit for a block's numbers, and seeds whose attackers lead.
- [attacks-at-an-epochs-end](attacks-at-an-epochs-end.md): failed leaders led twice, and held an update for 3.4 s. What the worst plans exploited, and why no deadline got shorter.
- [chair-under-load](chair-under-load.md): why the chair collapsed at the peak, and small blocks and longer deadlines behind a backlog.
- [deadlines-in-full](deadlines-in-full.md): the thresholds and factors behind the deadlines and the size of a block.
- [a-bystander-trusts-itself](a-bystander-trusts-itself.md): 24 ms off the median, and where the rest goes.
- [tail-of-recoveries](tail-of-recoveries.md): far candidates held up updates for two seconds, and what an epoch's end still costs.
- [lost-packets-and-leases](lost-packets-and-leases.md): fewer early fences and longer leases while links lose packets.
- [real-process-tests-under-the-chair](real-process-tests-under-the-chair.md): starved cores, and hostile sites that no longer led.
- [own-links](own-links.md): links without commonware's network, the pace of blocks, and why only fewer blocks save much CPU.
- [urgent-threads](urgent-threads.md): a short time slice in place of nice values.
- [yields](yields.md): locks and idle workers that cost their threads their share of the cores.
- [peak-with-faults](peak-with-faults.md): why two faults at the peak stopped updates beside a slow site, and how that site now stays close behind.
- [slow-site](slow-site.md): what a site spends while it is behind, and what was taken off.
- [flat-batches](flat-batches.md): an update's way from its socket to its acknowledgment.
- [intake-cost](intake-cost.md): what that way costs with 3,000 registrars, and what an overload then saves.
- [bug-392-many-registrars](bug-392-many-registrars.md): an overload from thousands of registrars.
- [cost-of-an-update](cost-of-an-update.md): the roofline, and what each change gained in execution, the tries, signing and the disk.
- [execution-and-tries](execution-and-tries.md): a second pass over the same stages, and the hashes that a packed bucket does not keep.
- [parallel-execution](parallel-execution.md): planning a block's updates on several threads, and how that was checked.
- [streaming-import](streaming-import.md): an import that parses on all cores and sorts in scratch files.
- [first-signing-in-segments](first-signing-in-segments.md): unsigned segments, and a first signing without special cases in the store.
- [founding-on-a-full-machine](founding-on-a-full-machine.md): the limit on memory, sites that fall behind, and profiles of a founding and a start.
- [signing-a-range](signing-a-range.md): a congestion window of batches for the first signing, urgent renewals and rollovers.
- [streaming](streaming.md): cold recoveries, exports and mirrors that do not hold the zone.
- [follow](follow.md): following a hidden primary, with two copies on disk and no record of updates under way.
- [figures-of-0-3-0](figures-of-0-3-0.md): the runs with the first stable leader, and each target of that time.
- [cost-at-level-10](cost-at-level-10.md): what the last work on speed gained, each target as met or missed, and what stands in the way.
- [figures-with-the-stable-leader](figures-with-the-stable-leader.md): updates against 0.2.0 on one machine, and the targets that they miss.
- [check-of-links-and-the-chair](check-of-links-and-the-chair.md): two gaps closed, the worst attacks on the map, and which changed tests are weaker.
- [all-at-once](all-at-once.md): one recorded scene from 0.2.0 through every feature, the bugs that it found in `follow`, and five new fuzz targets.
- [check-of-0-3-0](check-of-0-3-0.md): the check of the release, in which safety held, most scenarios were late on busy cores, and a few on free ones.
- [record-with-the-stable-leader](record-with-the-stable-leader.md): 15 recorded runs under faults, with no lost update and no stale answer.
- [check-of-streaming-and-follow](check-of-streaming-and-follow.md): the import, cold recoveries, `follow`, `undo` and large blocks under faults, and three faults that were found.
- [show-and-undo](show-and-undo.md): a proof of one name, and taking one registrar's changes back.
- [check-of-the-stable-leader](check-of-the-stable-leader.md): scenes on the first stable leader, and verdicts on the tests that it changes.
- [check-of-the-chain-and-proofs](check-of-the-chain-and-proofs.md): scenes against the chain, private proofs, look-alikes and ticks, and the four faults that they found.
- [check-of-fences-and-clocks](check-of-fences-and-clocks.md): early fences, the outside clock and group commit checked together, and whether the changed tests are as strict.
- [review-of-late-fixes-at-level-9](review-of-late-fixes-at-level-9.md): the last fixes and changed tests, read by a model, and a proof with which a hostile site can exhaust a client's memory.
- [record-after-early-fences](record-after-early-fences.md): what clients sent and got while sites failed, held against the promises, and a gap in `septet log`.
- [look-alikes](look-alikes.md): labels that look like NSEC3 hashes, and providers with many hosts.
- [pacemaker](pacemaker.md): one state machine without I/O for all timeouts, and what a stable leader must still change.
- [sync-by-counts](sync-by-counts.md): why `sync` goes by counts, an export's own stamp, and the margin for dumps that lag.
- [orders-bound-to-counts](orders-bound-to-counts.md): no older order undoes a newer one.
- [same-bytes-same-outcome](same-bytes-same-outcome.md): a delay for `nsupdate` replaces the guess behind bugs 860 and 1541.
- [no-going-on-from-old-disks](no-going-on-from-old-disks.md): why a site beside an empty witness does not vote, and which volumes are unfit for one.
- [one-witness-file](one-witness-file.md): one flush of the witness for each vote, and how the old files are converted.
- [real-sites-defaults-in-tests](real-sites-defaults-in-tests.md): half of the tests run with `never_paused = false`, and what failed with it.
- [bug-1776-absent-and-pledging](bug-1776-absent-and-pledging.md): a hostile site counted as absent while its pledge counted too.
- [bug-1777-slow-leader-keeps-its-turns](bug-1777-slow-leader-keeps-its-turns.md): under a light load, slow leaders were charged too little and forgiven too much.
- [promise-check-level-9](promise-check-level-9.md): the promises, checked on recorded runs at level 9.
- [check-of-the-upgrade](check-of-the-upgrade.md): an attempt to break the upgrade and the witnesses on real programs.
- [attacks-before-0.3.0](attacks-before-0.3.0.md): the relay, late sites, mass changes and backups under attack, and a revoked key that came back.
- [review-of-changed-tests-0.3.0](review-of-changed-tests-0.3.0.md): the check of the tests that were changed or removed.
- [void-by-the-logs-date](void-by-the-logs-date.md): when `submit` may call an order void.
- [proof-of-the-parents-ds](proof-of-the-parents-ds.md): which replies `retire-key` believes.
- [backup-keeps-its-acls](backup-keeps-its-acls.md): what a replaced file keeps.
- [notify-again](notify-again.md): secondaries get reminders, at intervals that double.
- [guard-ixfr](guard-ixfr.md): a guard tells an IXFR client that it is up to date.
- [room-in-the-path](room-in-the-path.md): why the room at the brake stays in an acknowledgment's Merkle path.
- [pruned-source](pruned-source.md): a recovery's false warning that a stored state was not to be believed.

**Ordering**

- [clocks](clocks.md): why no timer runs on the wall clock.
- [wrong-dates](wrong-dates.md): the log's date and its steady time, confirmations, and replay floors.
- [upgrades](upgrades.md): the level, protocols in the handshakes, and the step from commit 9c93cd50.
- [shorter-deployment](shorter-deployment.md): a package, a bundle and endorsements, for half the steps.
- [ordering-engine](ordering-engine.md): Simplex, without marshal, and with a clock that slows down.
- [overlapping-rounds](overlapping-rounds.md): each delay and flush of an update, and the one that could go.
- [slow-leaders](slow-leaders.md): who loses its turns, and what each attack costs.
- [burnt-turns](burnt-turns.md): why two hostile leaders cost more than two timeouts, and dead ones less.
- [leader-order](leader-order.md): an order of leaders that suits the table of delays, and a remote site that seldom leads.
- [ordinary-faults](ordinary-faults.md): two faulty sites on the map, leaders that vote late, and what still fails when cores are short.
- [set-delays](set-delays.md): leases and pledges while sites differ on the table of delays.
- [slow-links-after-a-pause](slow-links-after-a-pause.md): the lab's proxy, and candidates that dial too often.
- [view-timer](view-timer.md): four rules for timeouts, and benching that ends no epoch, against none.
- [unsealed-versions](unsealed-versions.md): taking the seal off an update's path.
- [unfinalized-views](unfinalized-views.md): views that are never finalized used up every descriptor, and now slow down until the absent site returns.
- [vote-journal](vote-journal.md): one file for all views, where Simplex wants one for each.
- [long-outages](long-outages.md): five ways in which catching up stalled, and why no simulation had shown them.
- [link-budgets](link-budgets.md): how much is read from a peer, so that a flood costs little.
- [block-size](block-size.md): new prices, and blocks that grow with the delay (bugs 390 and 391).
- [block-outlines](block-outlines.md): large blocks over real TCP between continents, and the digests that go ahead of them.
- [fairness](fairness.md): sharing by cost, the limits on a block, quotas, and shedding load.
- [rush](rush.md): who waits when a crowd of refused attempts needs more cores than there are.
- [update-tail](update-tail.md): what made the slowest updates slow, and the least time between blocks.
- [limits-under-load](limits-under-load.md): a window that follows the machine, overload, races for names, and a cheaper load generator.
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes of the first bugs cost in time and CPU.
- [update-batches](update-batches.md): checking, acknowledging and passing on updates by the batch, and blocks that follow the load.

**The key**

- [signature-scheme](signature-scheme.md): deterministic two-round Schnorr against FROST, ROAST and RSA.
- [signing-cost](signing-cost.md): a site's nonces and their points in lanes, how they are checked, and the test of constant time.
- [signing-without-waste](signing-without-waste.md): points without square roots, a checksum for a site's own, P-256 nonces in lanes, and doubles for AVX2.
- [threshold-p256](threshold-p256.md): ECDSA from the same seeds, its bounded search, and what each of its rules prevents.
- [p256-speed](p256-speed.md): its public arithmetic in SIMD lanes, and the size of blocks under costlier keys.
- [zone-keys](zone-keys.md): rolling the key that signs the zone, while the one that signs the seals stays.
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

- [holds-and-the-brake](holds-and-the-brake.md): where a held name lies, which glue stays, a sliding window, and orders for 100,000 names.
- [mass-changes](mass-changes.md): what counts as a redirection, why the default only raises an alert, and why updates are not ordered near the limit.
- [registrars-in-a-backup](registrars-in-a-backup.md): a third file, its proof, and roles in the genesis.
- [block-cost](block-cost.md): fewer flushes, packets and wake-ups for each block.
- [timetable](timetable.md): messages that wait for as long as they would be early, and fewer wake-ups and flushes between far sites.
- [client-threads](client-threads.md): one napping thread for all connections, and a table for each registrar's key.
- [memory-for-updates](memory-for-updates.md): outcomes over ten minutes at 10,000 a second, and their default quota.
- [execution-cost](execution-cost.md): from a notarized block to a sealed version in half the time.
- [zone-structure](zone-structure.md): the shape of the trie.
- [store](store.md): a journal and an image, against two databases.
- [segments](segments.md): a warm recovery that does not copy the zone, and bug 435.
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
- [witness](witness.md): how a site finds out by itself that its disk was restored.
- [rollback](rollback.md): how a client finds out that the whole cluster was restored.
- [ticking-serial](ticking-serial.md): a serial that rises once in a period, and what then names a zone.
- [guard-speed](guard-speed.md): what an answer costs a guard, and how queries came to share system calls.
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

- [commands](commands.md): every command timed on a zone of an unusual shape, and a window for long lists.
- [targets](targets.md): each target of the first release, as met or missed, and each promise that can still be broken.
- [earlier-figures](earlier-figures.md): the full load, the attacks and the peers, on older code.
- [benchmark](benchmark.md): what it measures, and how it knows that an answer is right.
- [baseline](baseline.md): the first whole version.
- [update-path-measured](update-path-measured.md): the rewritten update path on real processes, and why large updates weigh more.
- [update-speed](update-speed.md), [query-speed](query-speed.md), [recovery-speed](recovery-speed.md).
- [cold-recovery](cold-recovery.md): faster fetching, storing and restarting of a large zone, and segments during the first signing.
- [long-links](long-links.md): a window of requests, so that a transfer fills a link between continents.
- [query-crew](query-crew.md): fewer, fuller query threads, and what the kernel keeps.
- [mirror-speed](mirror-speed.md): what a mirror costs under updates, and why it is not twice as cheap as Knot.
- [mirrors](mirrors.md): why a mirror asks and holds no lease, and what crosses its link.
- [mirror-primaries](mirror-primaries.md): an undo log for IXFR, which survives a replacement.
- [larkspur](larkspur.md): the full load, for twenty minutes.

**Checks**

- [seven-machines](seven-machines.md): 10,000 updates a second between continents, 20 million names and mirrors, on separate machines.
- [the-peak](the-peak.md): what helped the whole job at 10,000 updates a second, and what did not. Bugs 454 and 522.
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
- [layout](layout.md): three crates in place of one shared struct, and how fingerprints showed that nothing changed.
- [build-time](build-time.md): where the time of a build and of `./test` went.
- [rough-seeds](rough-seeds.md): simulated runs with loss, long delays, orders and floods.
- [narrowed-promises](narrowed-promises.md): which promises the documents had narrowed, and which of those are restored.
- [attacks-and-tests](attacks-and-tests.md): each single attack that was tried, with its defence and its test.
- [finer-limits](finer-limits.md): the exact conditions of the limits that the manual states briefly.
- [promise-check-earlier](promise-check-earlier.md): an early check of the promises.
- [pipelined-scripts](pipelined-scripts.md): sending a long script many updates at a time, and why that takes an option.
- [sync](sync.md): making the cluster match a zone file, with bugs 445, 475 and 476.
- [streaming](streaming.md): the memory of imports, exports and transfers.
- [zonemd](zonemd.md): why an export's digest is not signed.
- [lasting-counters](lasting-counters.md): RSSAC002, and totals that outlast a recovery.
- [models](models.md): searching every state of the warden and of the key, and the faults that it found.
- [models-in-full](models-in-full.md): the budgets of the models, the sizes that were searched, and what each leaves out.
- [the-check-in-full](the-check-in-full.md): each check of `septet-check`, with its exceptions.
- [review-keys](review-keys.md) and [review-freshness](review-freshness.md): each Rule, where it is kept, and its test.
- [review-changes](review-changes.md): the later changes, and each test that changed with them.
- [review-of-speed-work](review-of-speed-work.md): nonces in lanes, the backlog and parallel scripts, and two faults that passed the check of a nonce point.
- [review-of-tests](review-of-tests.md): each test that changed with short leases and fair shares, and five that had become weaker. Later, the attackers that a new defence had blunted.
- [review-of-changed-tests](review-of-changed-tests.md): whether the tests that the fixes below changed are as strict as before.
- [reproducers](reproducers.md): the scripts that first showed bugs 1 to 59, run again.
- [runbook-scenes](runbook-scenes.md): judging every serial, scenes in which absent sites return during a runbook, and every run of them.
- [review-of-tests-since-9c93cd5](review-of-tests-since-9c93cd5.md): whether the tests that changed with witnesses, older SOAs and the split of the replica are as strict as before.
- [stricter-check](stricter-check.md): four gaps in the judge, bugs 430 to 436, and runs with ticks, mirrors and segments.
- [new-scenes](new-scenes.md): the check of rollovers, orders, holds and sync, bugs 475 and 476, and a check that collapsed.
- [starved-check](starved-check.md): why it collapsed, and what its repetition found.
- [last-check](last-check.md): the check of 0.1.0, with its failures, and bugs 501 and 502.
- [promises-and-tests](promises-and-tests.md): which test once stood for which promise.
- [promise-check](promise-check.md): every promise, checked again on real processes after the fixes below.
- [promise-check-0f9596c](promise-check-0f9596c.md): the whole check before that one.
- [promise-check-runs](promise-check-runs.md): its earlier series, run by run.

## Failures that were never diagnosed

None of these has a test.

- [Bug 59](bug-59-undiagnosed.md): updates once took 6 s at 10,000 a second between continents. A sound replica on a shared host [once stood still](the-peak.md#ordinary-faults) for 1.7 s. Two proofs were 0.1 s late during a transfer of 6 GB, and two flooded sites once lost a query over TCP.
- [Bug 775](bug-775-failures-of-the-last-check.md) and [bug 783](bug-783-two-more-undiagnosed-failures.md), on busy cores: updates were late after an outage, and once stalled for 16 s beside two hostile sites. A cluster of ten sites once never healed. Mirrors refused a few queries at replacements, and a replica kept twice its peers' memory after an overload.

## Bugs

One file for each: how it showed, its cause, the fix, its tests and its cost. The [open bugs](../docs/known-issues.md) and the [limits](../docs/limits.md) have a page each.
[all-bugs](all-bugs.md) says what became of each between releases 0.1.0 and 0.2.0. Bugs with one cause can share a file.

- [Bug 1](bug-01-mapped-source.md): one forged datagram had a guard sign any update.
- [Bug 2](bug-02-tsig-replay.md): a copy of a TSIG update was applied again.
- [Bug 3](bug-03-dead-pipe.md): the pipe of a dead replica spoke for a clean candidate.
- [Bug 4](bug-04-forged-size.md): three forged replies made a recovery never overdue.
- [Bug 5, first part](bug-05-cold-recovery.md): `site recover --cold` could erase the only copy of a history.
- [Bug 5, second part](bug-05-old-roster.md): a restarted warden could erase by an old roster.
- [Bug 5, third part](bug-05-rescue.md): a rescue could lack a share, or saved updates.
- [Bug 6](bug-06-acknowledged-then-denied.md): after a crash, the sites that had acknowledged an update denied it.
- [Bug 7](bug-07-serial-falls-in-denials.md): the serial fell for a client that matched three sites, with no fault.
- [Bug 8](bug-08-answers-from-an-old-disk.md): a site that came back answered from its old disk.
- [Bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md): a site that was cut off gave stale answers that validated.
- [Bug 10](bug-10-old-disk-believed.md): a restored site voted from its old journal if its network came up late.
- [Bug 11](bug-11-saved-update-refused.md): a saved update got a valid receipt that said "refused".
- [Bug 12](bug-12-repeated-message.md): a guard acknowledged an update that it never passed on.
- [Bug 13](bug-13-empty-updates.md): one hostile site stopped all updates with blocks of empty updates.
- [Bug 14](bug-14-clogged-gossip.md): two hostile sites stopped ordering through the queue of gossip and one wrong date.
- [Bug 15](bug-15-knocking.md): a hostile site stopped updates by connecting to one site's peer ports.
- [Bug 16](bug-16-forged-rollback.md): one hostile site, or the path, put a guard out of service.
- [Bug 17](bug-17-unhealthy-by-one-site.md): one hostile site made every honest one fail `/healthz`.
- [Bug 18](bug-18-held-back-by-one-site.md): one hostile site kept a returning site from catching up.
- [Bug 19](bug-19-reserve.md): the warden filled its own replica's disk.
- [Bug 20](bug-20-probe-name.md): a leftover named `probe` misled a replica about its disk.
- [Bug 21](bug-21-barred-after-power-cut.md): after a power cut everywhere, honest registrars were barred.
- [Bug 22](bug-22-packet-loss.md): packet loss between continents cost the sites their leases.
- [Bug 23](bug-23-restored-quorum.md): five restored sites went on without saved updates.
- [Bug 24](bug-24-three-old-disks.md): three old or empty disks ended the cluster, short of a rescue.
- [Bug 25](bug-25-frozen-with-its-clock.md): a machine that was frozen with its clock woke with its lease.
- [Bug 26](bug-26-valid-update-refused.md): a valid update was refused for good as expired.
- [Bug 27](bug-27-expired-takes-effect.md): an expired update or order took effect after a step back.
- [Bug 28](bug-28-key-changed-during-step.md): a key that was changed during a step forward was refused for hours.
- [Bug 29](bug-29-dates-spoil-signatures.md): wrong dates could still spoil signatures.
- [Bug 30](bug-30-receipts.md): two receipts for the same bytes, hidden changes, and verdicts with no signature.
- [Bug 31](bug-31-own-order.md): updates on one connection passed each other.
- [Bug 32](bug-32-pool-of-quotas.md): a registrar was refused for good because others had used up the pool of quotas.
- [Bug 33](bug-33-guard-goes-back.md): a `nearest` guard hid an update for 14 s, and a restarted guard went back.
- [Bug 34](bug-34-guard-at-handover.md): a guard failed queries at a handover, and never sent an update that was signed for 9 s.
- [Bug 35](bug-35-large-proofs.md): no guard could answer for a name whose proof was large.
- [Bug 36, in part](bug-36-framed-sites.md): status called honest sites liars at a stranger's wish.
- [Bug 36, the guard's part](bug-36-guard-accusations.md): honest sites were called liars, and a false rollback was reported.
- [Bug 37](bug-37-scripts-and-import.md): a script or a zone file was taken for something that it did not say.
- [Bug 38](bug-38-export-old-and-without-owners.md): the export could be handed an old version, and had no owners.
- [Bug 39](bug-39-dates.md): untruths about dates and keys.
- [Bug 39, in part](bug-39-small-untruths.md): status, alarms and exit statuses that said something untrue.
- [Bug 40](bug-40-forged-referrals-and-replays.md): a hostile site forges NS and glue, and replays old records, for a stock resolver.
- [Bug 41](bug-41-thief-holds-on.md): a thief holds up its own replacement.
- [Bug 42](bug-42-thief-leftovers.md): what a thief leaves outlasts it.
- [Bug 43](bug-43-long-timeouts.md): long timeouts and pauses outlasted their cause.
- [Bug 44](bug-44-room-for-waiting-updates.md): one registrar took all room for waiting updates, and pinned 1.6 GB.
- [Bug 45](bug-45-strangers-at-a-guard.md): a stranger stopped a guard's updates, locked its TCP port, or took its descriptors.
- [Bug 46](bug-46-slow-transfers.md): a slow transfer never ended, and a returning site needed the memory of two zones.
- [Bug 47](bug-47-export-memory-and-slow-links.md): one hostile site ended the export, and a slow export always failed.
- [Bug 48](bug-48-dear-steps.md): one false step cost 1.2 GB, and two registrars make steps that no peer serves.
- [Bug 49](bug-49-fifth-vote.md): the warden took the fifth vote away.
- [Bug 50](bug-50-full-disk-turn.md): a site whose turn came on a full disk lost queries.
- [Bug 51](bug-51-dates-stop-the-log.md): a starved order, or longer uptimes, stopped the log.
- [Bug 52](bug-52-memory.md): a zone that outgrew `memory_mb` ended all sites at once.
- [Bug 53](bug-53-addresses.md): a wrong address, a firewall, a cold recovery of all, or a longer route.
- [Bug 54](bug-54-two-faults-far-apart.md): between continents, two faults took updates to 2.9 s.
- [Bug 55](bug-55-forged-certificates.md): forged certificates added up to 1 s to every handover.
- [Bug 56](bug-56-race-losers-had-no-verdict.md): the losers of a race for a name had no verdict, and updates were late.
- [Bug 57, in part](bug-57-costly-blocks.md): a hostile leader, or an urgent renewal, takes updates beyond 2 s.
- [Bug 57, the guard's part](bug-57-guard-waits-for-the-seal.md): a registrar makes others wait at a guard.
- [Bug 58](bug-58-refusals-beside-two-hostile-sites.md): honest sites refuse or hold answers beside two hostile ones, or at a handover.
- [Bug 59](bug-59-undiagnosed.md): failures that nobody has diagnosed.
- [Bug 60](bug-60-expired-signatures-after-a-stop.md): expired signatures are sent after a stop that outlasts them.
- [Bug 61](bug-61-flooders.md): a flooder that Simplex had cut off went on flooding.
- [Bug 62](bug-62-guard-shows-a-doubted-serial.md): in an outage a guard showed a serial that the sites withheld.
- [Bug 63](bug-63-unstored-version-counted-as-stored.md): an outage could make a guard report a false rollback.
- [Bug 64, in part](bug-64-early-seal-raises-a-guards-floor.md): an early seal ends a guard's answers for the rest of an outage.
- [Bug 65](bug-65-time-counted-twice.md): two hostile leaders could put the reckoned date ahead while all clocks were right.
- [Bug 66](bug-66-dark-after-a-missed-handover.md): a site that had missed an unsealed handover was dark in an outage.
- [Bug 67](bug-67-void-blocks-end-the-pledges.md): void blocks ended all pledges in a long outage.
- [Bug 68](bug-68-first-voting-key-stays-in-memory.md): an erased voting key stays in a replica's memory.
- [Bug 69](bug-69-silent-sites.md): two silent sites kept a thief in place.
- [Bug 70](bug-70-dark-under-overload.md): with too few cores, a backlog is not worked off, and most queries are refused meanwhile.
- [Bug 71](bug-71-dark-after-a-restored-quorum.md): after five sites are restored, the whole zone is dark for 20 s.
- [Bug 72](bug-72-pin-set-aside.md): a taken port set the pinned executable aside.
- [Bug 73](bug-73-backlog-on-two-connections.md): one backlog on a link's two connections had an honest site shunned.
- [Bug 77](bug-77-places-for-exports.md): one hostile site could stop all exports.
- [Bug 87](bug-87-three-pledges-outvote-four-sites.md): a site that was behind served stale answers, though four sites in reach told it so.
- [Bug 88](bug-88-long-lists-of-doubts.md): a liar's long list of doubts held up the pledges of an outage.
- [Bug 90](bug-90-serial-falls-after-an-outage-shows-it.md): a site in an outage could show a serial while a lease still yielded a lower one.
- [Bug 91](bug-91-pledge-of-a-replaced-machine.md): the pledge of a machine that had just been replaced could feign an outage.
- [Bug 92](bug-92-refusals-at-the-end-of-an-outage.md): the survivors refused all queries for a moment when an outage ended.
- [Bug 93](bug-93-stale-answers-while-catching-up.md): a site could serve an old zone in an outage while it fetched a much newer one.
- [Bug 94](bug-94-cold-candidate-erases-a-history.md): a candidate that the warden began cold erased the only copy of a history.
- [Bug 95](bug-95-ticket-before-the-fork.md): a cold candidate got its ticket before the restored sites had forked.
- [Bug 96](bug-96-replayed-finalization.md): a finalization of a lost history stops the log.
- [Bug 97](bug-97-port-still-held.md): a start right after a crash found its own port in use.
- [Bug 98](bug-98-refused-under-a-date-ahead.md): an update that was refused under a date that is ahead could be saved when that date came.
- [Bug 99](bug-99-order-puts-the-date-ahead.md): an order to take the date back could put it hours ahead.
- [Bug 100](bug-100-steps-beside-stalls.md): a step of the clocks within a few blocks of a stall misled the log.
- [Bug 101](bug-101-refused-after-a-wrong-date.md): a valid update was refused just after a wrong date had passed.
- [Bug 102](bug-102-one-name-one-round.md): one sender's updates of one name take a round each.
- [Bug 103](bug-103-passed-after-servfail.md): an update passed an earlier one of its connection that got SERVFAIL.
- [Bug 104](bug-104-full-sites-stop-the-log.md): two sites that were short of memory and one that was lost stopped the log.
- [Bug 105](bug-105-window-kept-full.md): hostile leaders, or updates that expired, could keep the leaders' window full.
- [Bug 106](bug-106-guard-settles-too-soon.md): a guard passed on marked data while honest sites were about to vouch.
- [Bug 107](bug-107-guard-asks-only-once.md): a guard failed a query that the sites had refused for only a moment.
- [Bug 108](bug-108-own-replica-counted-as-a-peer.md): a cold recovery counted the site's own replica among the peers that have its history.
- [Bug 109](bug-109-liar-chooses-the-serial-in-status.md): one hostile site could choose the serial that status reports for the zone.
- [Bug 110](bug-110-lingering-connection.md): a connection that a thief left behind stopped its warden.
- [Bug 111](bug-111-replayed-fork.md): a thief replays the proof of a fork.
- [Bug 112](bug-112-awake-through-a-restore.md): a restored site counted as awake.
- [Bug 113](bug-113-scouts-believed-one-site.md): a scout believed one site.
- [Bug 114](bug-114-anothers-gateway.md): a hostile site could take the transfer ports from a site behind a gateway.
- [Bug 115](bug-115-strangers-at-a-transfer-port.md): strangers could hold a transfer port's connections without bound.
- [Bug 116](bug-116-dark-without-finalizations.md): the zone went dark when no view had been finalized for minutes.
- [Bug 117](bug-117-longer-wait.md): routes that had grown a little let queries wait 1.2 s.
- [Bug 120](bug-120-refusals-when-an-outage-begins.md): the survivors refuse all queries for 2 s when an outage begins.
- [Bug 121](bug-121-expired-update-has-no-outcome.md): an update that has expired never gets an outcome.
- [Bug 122](bug-122-held-behind-a-resend.md): a registrar's updates waited behind one that it had sent again.
- [Bug 123](bug-123-far-site-returns-late.md): a far site that returns refuses queries for over 5 s.
- [Bug 124](bug-124-late-answers-when-an-outage-ends.md): when an outage ends, a few answers come late.
- [Bug 125](bug-125-late-handover-as-far-sites-return.md): between continents, a handover just after a cut took updates to 2.8 s.
- [Bug 126](bug-126-handover-with-a-wrong-clock.md): a site whose clock differs from the others' refuses queries at its handover.
- [Bug 127](bug-127-serial-falls-at-a-rescue.md): the serial fell at survivors that had withdrawn for a rescue.
- [Bug 130](bug-130-seal-of-a-lost-history.md): one hostile site could darken a cluster that had been rolled back.
- [Bug 131](bug-131-pledge-from-a-bad-disk.md): a site pledged from a disk that it could have known to lack a block.
- [Bug 132](bug-132-withheld-seal-after-a-power-cut.md): one hostile site could darken an outage that followed a power cut.
- [Bug 133](bug-133-memory-of-long-chains.md): working out a pledge took memory by the square of the blocks.
- [Bug 138](bug-138-power-cut-hidden.md): two leaders could pass a power cut off as a step.
- [Bug 139](bug-139-step-back-of-over-a-day.md): a step back of over a day gave effect to what expired while the log waited.
- [Bug 140](bug-140-gap-reopened.md): the log could forget dates for which it had refused updates.
- [Bug 142](bug-142-honest-leaders-benched.md): on busy machines honest leaders lost their turns.
- [Bug 143](bug-143-updates-starve-on-thin-links.md): on thin links no update was saved any more.
- [Bug 146](bug-146-false-rollback-beside-a-guard.md): status reported a false rollback if a guard shared its state folder.
- [Bug 147](bug-147-repeated-message-acknowledged.md): a guard acknowledged an update that it did not make.
- [Bug 148](bug-148-updates-take-a-guards-room.md): a stranger's updates ended a guard's answers, and took ever more connections.
- [Bug 149](bug-149-guard-overlooks-a-returning-site.md): a guard marked an answer without asking a site that had just come back.
- [Bug 150](bug-150-guard-dials-too-late.md): a guard dialled a site too late after a slow handover.
- [Bug 151](bug-151-early-roster.md): an early roster ends a guard's answers for the rest of an outage.
- [Bug 152](bug-152-old-keys-outvote-a-later-roster.md): two old keys and a site that was cut off outvoted a later roster at a guard.
- [Bug 153](bug-153-stale-glue-beyond-a-proofs-room.md): a guard passed on an old address that an earlier proof had had no room for.
- [Bug 154](bug-154-begun-under-a-mount-point.md): a candidate was begun under a mount point.
- [Bug 155](bug-155-locked-socket.md): a thief that kept its socket locked stopped its warden.
- [Bug 156](bug-156-repaired-connection.md): a thief at a site that runs as root could keep a port taken.
- [Bug 157](bug-157-hidden-standstill.md): one site could hide a standstill from the scout.
- [Bug 158](bug-158-benched-sites-cannot-refute.md): after a step of the clocks, updates waited for benched sites.
- [Bug 159](bug-159-accomplice-outlasts-the-thief.md): a thief's accomplice could get the zone after the thief was put out.
- [Bug 160](bug-160-vote-waits-for-a-poll.md): a restarted site did not vote for eight retries.
- [Bug 161](bug-161-handover-to-a-restarted-candidate.md): beside two faults, a handover to a restarted candidate lets all leases lapse.
- [Bug 162](bug-162-restart-forgets-the-roster.md): a guard that was restarted trusted an earlier roster again.
- [Bug 163](bug-163-guard-keeps-a-removed-key.md): a key that the operators had removed could hold up other registrars at a guard.
- [Bug 166](bug-166-paused-survivors.md): wardens paused the survivors of an outage without need.
- [Bug 170](bug-170-proposal-of-a-refused-date.md): a leader proposed a date that it would not vote for.
- [Bug 171](bug-171-slow-disk-refuses-everything.md): a site with a slower disk than the others refuses every query.
- [Bug 245](bug-245-backlog-of-a-slow-disk.md): updates wait for the backlog of a site with a slow disk.
- [Bug 246](bug-246-five-sites-with-slow-disks.md): five sites with slow disks hardly finalized a block.
- [Bug 172](bug-172-dark-handover-on-full-disks.md): a site whose handover met full disks everywhere refused for the whole outage.
- [Bug 173](bug-173-refusal-as-a-held-up-replica-restarts.md): in an outage, a site refused a query as its old replica was restarted.
- [Bug 176](bug-176-denials-without-soa.md): BIND and PowerDNS reject denials that have no SOA. The fix is [an older SOA that no other site shows](older-soas.md).
- [Bug 226](bug-226-two-majorities-of-halts.md): one hostile site completed two majorities of halts, and the serial fell.
- [Bug 227](bug-227-noted-halt-beside-a-handover.md): a restarted site pledged its noted halt although it could release a later handover.
- [Bug 228](bug-228-stray-beside-a-halt.md): a stray file in `halt/` kept a replica from starting.
- [Bug 229](bug-229-halts-across-a-split.md): a hostile site on both sides of a split could make the serial fall, so the fix of bug 176 was undone.
- [Bug 177](bug-177-copied-version.md): a survivor judged a copied version by its seal and its height alone.
- [Bug 178](bug-178-survivor-beside-its-successor.md): a survivor went on answering beside the cluster that had replaced it.
- [Bug 179](bug-179-survivor-denies-saved-updates.md): a survivor denied saved updates that it knew of.
- [Bug 180](bug-180-old-disk-is-up-first.md): an old disk that was up first after a power cut gave stale answers.
- [Bug 181](bug-181-late-refusals.md): full sites stopped the log again if blocks were a little late.
- [Bug 182](bug-182-lost-seal-keeps-a-site-from-voting.md): a seal of a lost history kept a restored site from voting.
- [Bug 183](bug-183-memory-of-many-siblings.md): a pledge still took memory by the square, for many blocks of one height.
- [Bug 185](bug-185-backdated-updates-at-a-guard.md): one registrar could hold up the others at a guard.
- [Bug 186](bug-186-boast-outlives-its-key.md): a boast under an old key counted at a guard.
- [Bug 187](bug-187-shared-seal-set-back.md): one guard could make another forget a roster.
- [Bug 188](bug-188-no-thread-to-watch.md): a thief that took all threads could again stop its warden.
- [Bug 195](bug-195-flush-that-would-not-fail.md): the test of a failed flush often failed on few cores.
- [Bug 200](bug-200-lost-version-with-the-estates-serial.md): a survivor took any version with the estate's serial for the estate.
- [Bug 201](bug-201-damaged-estate.md): a damaged estate brought the denial of a saved update back.
- [Bug 202](bug-202-later-renewal-is-ignored.md): a running survivor ignored the renewal of a later estate.
- [Bug 190](bug-190-stall-given-up.md): sites gave a stall up before the others could show it.
- [Bug 191](bug-191-seals-put-off-for-good.md): two leaders could put the next seal off until the log stopped for good.
- [Bug 192](bug-192-refused-after-a-confirmation.md): a valid update was refused if a long stop ended just after a wrong date.
- [Bug 215](bug-215-stall-before-a-cut-is-believed.md): a step back hid a stall that began before a power cut was believed.
- [Bug 230](bug-230-stall-counted-twice.md): two leaders could have a witnessed stall counted twice.
- [Bug 231](bug-231-stale-word-puts-the-date-ahead.md): a word from before a stall could put the reckoned date ahead.
- [Bug 232](bug-232-rebooted-site-refutes-a-stall.md): one site that was rebooted in a stall helped two liars to refute it.
- [Bug 233](bug-233-witness-of-a-step-withholds-its-vote.md): a site that has seen a step forward end in a stall withholds its vote.
- [Bug 234](bug-234-step-back-after-a-stall-puts-the-date-ahead.md): a step back just after a stall can put the reckoned date a little ahead.
- [Bug 285](bug-285-status-shows-a-skew-too-small.md): status could show a skew that was a whole unit too small.
- [Bug 205](bug-205-cold-order-outlives-its-recovery.md): an order for a cold recovery that came to nothing erased a history later.
- [Bug 206](bug-206-rollback-overtakes-a-cold-recovery.md): a cold recovery erased a history without `--erase-fork`.
- [Bug 207](bug-207-warm-candidate-takes-a-cold-order.md): a warm candidate took an operator's order for a cold recovery.
- [Bug 210](bug-210-restart-in-an-unsealed-handover.md): a site that restarted during its unsealed handover could refuse in an outage.
- [Bug 220](bug-220-two-power-cuts-tear-both-seals.md): two power cuts in a row could tear both seals of a folder.
- [Bug 221](bug-221-cold-order-passes-to-the-next-recovery.md): an order to erase a fork passed to the next recovery.
- [Bug 222](bug-222-cold-recovery-hangs-on-an-unreadable-seal.md): a cold recovery waited for good on a seal that could not be read.
- [Bug 236](bug-236-thief-in-a-candidate-feigns-a-fork.md): a thief in a candidate makes its warden note a fork (partly fixed).
- [Bug 237](bug-237-fork-forgotten-at-a-stop.md): a warden forgot a fork when its site was stopped.
- [Bug 238](bug-238-failed-disk-follows-slowly.md): the sites whose disks filled up first were a second late for the outage.
- [Bug 240](bug-240-restart-forgets-a-handover.md): a restart could make a replica pledge that had been replaced.
- [Bug 241](bug-241-handover-of-a-lost-history.md): a handover of a lost history kept saved updates out of the pledges.
- [Bug 255](bug-255-guard-erases-anothers-history.md): one guard could make another miss a rollback.
- [Bug 256](bug-256-two-guards-write-at-once.md): of two guards that wrote at the same moment, the one that knew less could win.
- [Bug 257](bug-257-unreadable-seal-lowers-the-bar.md): a passing read error got a candidate a ticket without the site's history.
- [Bug 258](bug-258-error-passes-for-absence.md): a survivor took a note that it could not read for absent.
- [Bug 259](bug-259-warm-recovery-hangs-on-an-unreadable-seal.md): a warm recovery waited in silence on a seal that could not be read.
- [Bug 260](bug-260-dear-gossip-on-busy-cores.md): on busy cores, dear gossip could again stop ordering.
- [Bug 261](bug-261-stranger-locks-a-guard.md): any user of a guard's machine could silence it.
- [Bug 262](bug-262-guard-forgets-after-a-read-error.md): a passing read error made a guard forget what it had seen.
- [Bug 263](bug-263-join-after-a-read-error.md): after a read error, `site join` took a site that had run for a new one.
- [Bug 270](bug-270-restarted-survivor-withdraws-its-pledge.md): a site that was restarted in an outage withdrew its pledge for a moment.
- [Bug 271](bug-271-guard-gives-up-on-far-sites.md): between continents, a guard gave up before the sites answered.
- [Bug 272](bug-272-update-open-at-a-handover.md): an update that is open at its only site's handover gets SERVFAIL (fixed for plain TCP and UDP).
- [Bug 280](bug-280-dropped-testimony-hides-later-estates.md): a testimony that was given up hid a later estate from its survivor.
- [Bug 290](bug-290-rebooted-site-refutes-a-stall-again.md): a site that was rebooted in a stall could still help two liars to refute it.
- [Bug 291](bug-291-lock-shuts-out-a-group.md): in a state folder that a group shares, only the first user could save a seal.
- [Bug 292](bug-292-overruled-site-misses-the-next-stall.md): a site whose witness was overruled did not witness the next stall.
- [Bug 295](bug-295-needless-rejoin.md): a replica with an old disk voted again, though the others were a quorum.
- [Bug 300](bug-300-failure-reported-after-its-cause.md): `site recover` reported a failure whose cause had ended.
- [Bug 301](bug-301-secrets-out-of-reach-are-never-erased.md): secrets that were out of reach at a handover were not erased.
- [Bug 320](bug-320-recovery-failed-for-its-predecessor.md): `site recover` failed on account of the replica that it was to replace.
- [Bug 321](bug-321-read-only-share-is-not-overwritten.md): a share that was read-only was removed without being overwritten.
- [Bug 322](bug-322-secrets-behind-a-link.md): secrets behind a link were taken for erased.
- [Bug 340](bug-340-far-guard-waits-longer.md): between continents, a guard can take 4.8 s to give up (open).
- [Bug 350](bug-350-rejoined-replica-is-never-convicted.md): a replica that had rejoined was convicted by no mark.
- [Bug 351](bug-351-old-disks-outvote-a-sound-site.md): sites with old disks denied a saved update whose block sound sites had.
- [Bug 352](bug-352-no-rejoin-in-an-unsealed-handover.md): three old disks never rejoined while a handover had no seal.
- [Bug 360](bug-360-early-date-hides-a-later-estate.md): an early date hid a later estate from a survivor.
- [Bug 361](bug-361-late-survivor-overlooks-its-successor.md): a survivor that was ahead of the estate overlooked the new cluster.
- [Bug 362](bug-362-pledge-without-the-last-final-block.md): a replica that waited for a version pledged without the final blocks beyond it.
- [Bug 363](bug-363-rejoined-sites-are-not-heard.md): sites that had rejoined were not heard when they listed an update.
- [Bug 364](bug-364-no-pledge-at-a-withheld-handover.md): a replica that waits for a version gives no pledge at a handover.
- [Bug 365](bug-365-pledge-without-the-next-epoch.md): a replica that waited for a version pledged without the next epoch's final blocks.
- [Bug 366](bug-366-second-founding.md): a second founding goes back behind a first one that has served.
- [Bugs 376 and 378](bug-376-names-without-records.md): a name with an owner and no delegation.
- [Bugs 377 and 387](bug-377-unshown-effects.md): orders with effects that nobody meant, and orders that could have none.
- [Bug 374](bug-374-cut-files.md): a backup that was cut short founded a cluster.
- [Bug 375](bug-375-unloadable-records.md): records were signed that secondaries could not load.
- [Bug 383](bug-383-sibling-glue.md): glue for other delegations kept a zone from being imported.
- [Bugs 378, 382 and 389](bug-378-silent-import.md): what the import took in silence, or refused without need.
- [Bug 379](bug-379-status-hides-an-outage.md): status hid an outage, and called withdrawn sites down.
- [Bugs 370 and 371](bug-370-stale-leftovers.md): what was left of a rescue denied saved updates, and one rule for all that answers without a lease.
- [Bug 380](bug-380-dark-at-the-first-withdrawal.md): the first withdrawal left the zone dark.
- [Bug 372](bug-372-one-old-disk.md): one old disk and two sites that had been down denied a saved update.
- [Bug 373](bug-373-three-restored-sites.md): three restored sites and two that had been down lost saved updates.
- [Bugs 420 to 422, and 427](bug-420-replayed-and-unheard-seals.md): old seals passed for a successor's, and sites that knew better went unheard.
- [Bug 450](bug-450-two-leaders-down-at-the-peak.md): with two sites killed, the map did not carry 10,000 updates a second.
- [Bug 451](bug-451-pinned-version.md): a peer's connection kept an old version in memory.
- [Bug 452](bug-452-steps-of-four-seconds.md): a short absence under heavy load cost a long transfer.
- [Bugs 453, 530 and 531](bug-530-second-ticket-for-one-number.md): a warden that had lost its count fetched the zone twice, signed a void ticket, or raised a false alarm.
- [Bug 434](bug-434-denials-on-a-full-disk.md): a site with a full disk refused denials for 3 s.
- [Bug 490](bug-490-replica-outlives-its-warden.md): a replica that was paused as it started outlived its warden.
- [Bug 470](bug-470-transfers-after-a-rollback.md): a mirror could transfer versions that a rollback had lost.
- [Bug 471](bug-471-mirrors-of-an-unnamed-process.md): mirrors refused while their site still answered.
- [Bug 436](bug-436-successor-does-not-wait.md): old sites matched on a lower serial than their successor had shown.
- [Bug 461](bug-461-handover-without-its-proof.md): survivors that restarted just after a handover stayed dark.
- [Bug 392](bug-392-backlog.md): work for a block that does not grow with the backlog, and one task for a connection.
- [Bug 392](bug-392-overload.md): a congestion window in the client, and a flood that is cut at once.
- [Bug 392](bug-392-saturation.md): why queries waited in an overload; small blocks, late fences and thread priorities.
- [Bug 454](bug-454-new-links.md): a peak that begins on new links makes updates late (open).
- [Bug 455](bug-455-stampede.md): resent attempts in a race were checked and signed one by one.
- [final-audit](final-audit.md): how the benchmark looks for a million saved updates.
- [Bug 396](bug-396-behind-an-expired-update.md): an update without a verdict held up its whole connection.
- [Bug 393](bug-393-denials-wait.md): denials waited for idle seals and for renewal.
- [Bug 394](bug-394-cost-of-waiting.md): a waiting denial was answered three times.
- [Bug 410](bug-410-fast-uptime-withholds-its-vote.md): a site with a fast uptime withheld its vote after a stall.
- [Bugs 381, 384, 385 and 388](bug-381-tsig.md): what stock clients were told, and AXFR at a guard.
- [Bug 469](bug-469-an-outage-keeps-its-version.md): a replica kept the version of its last outage in memory.
- [Bugs 465 to 468](bug-465-keys-in-a-rescue.md): a rescue took a rollover back, and could not deal a P-256 key near its signatures' expiry.
- [Bugs 491, 500 and 512 to 515](bug-491-backups-open-whole.md): two orders spoiled the zone and its backup, and smaller faults of input files.
- [Bugs 402, 754 and 784](bug-402-witness-that-lags.md): a witness vouched for a disk that lacked votes.
- [Bug 784](bug-784-pledges-of-a-restored-memory.md): a machine that was restored with its memory pledged.
- [Bugs 511, 372 and 501](bug-511-old-disks-make-an-outage.md): old disks counted towards an outage.
- [Bugs 23, 373 and 753](bug-373-no-witness-by-default.md): a site had no witness by default.
- [Bugs 510 and 511](bug-510-snapshot-before-a-restart.md): a snapshot from before a restart got past the witness.
- [Bugs 520 and 521](bug-520-verdicts-stop-a-far-registrar.md): far sites closed the connection of a large registrar.
- [Bug 492](bug-492-guard-with-one-socket.md): a guard with one socket lost queries.
- [Bug 502](bug-502-benched-site-waits-for-its-turn.md): a benched site withheld its vote after a step of the clocks.
- [Bug 1460](bug-1460-void-order-in-the-simulator.md): the simulator's operators did not repeat a void order.
- [Bugs 550 to 552](bug-550-first-deployment.md): a false warning, a wrong default folder and a bare 403 in a first deployment.
- [Bug 600](bug-600-name-of-256-octets.md): a name of 256 octets aborted every replica.
- [Bug 601](bug-601-delegation-over-a-record.md): a name was delegated over a record that stayed.
- [Bug 602](bug-602-unchecked-order.md): `propose` wrote an order that no site had checked.
- [Bug 603](bug-603-old-versions-fill-the-disk.md): versions that were kept for IXFR filled the disk.
- [Bug 604](bug-604-one-entry-for-many-names.md): one entry listed every name below `co`.
- [Bug 605](bug-605-outage-never-ends.md): an outage did not end.
- [Bug 612](bug-612-sites-stop-together.md): with `stop_first`, all sites stopped together after an outage.
- [Bug 606](bug-606-deleted-seal-record.md): an order deleted the record at `_seal`.
- [Bug 607](bug-607-held-name-server.md): the import held the name of the zone's own server.
- [Bug 608](bug-608-hold-closes-a-suffix.md): a hold closed a reserved suffix.
- [Bug 609](bug-609-escaped-capital.md): a `move` with an escaped capital spoilt the counts.
- [Bug 610](bug-610-large-names-cannot-shrink.md): a large apex or held name could not be shrunk.
- [Bug 611](bug-611-raise-holds-updates-up.md): `raise-level` holds updates up in a large zone.
- [Bug 620](bug-620-sync-undoes-later-updates.md): `sync` undid updates that were saved after its file was written.
- [Bug 621](bug-621-sync-takes-cut-files.md): `sync` deleted what a cut file lacked.
- [Bug 622](bug-622-broken-transfer.md): a transfer that broke off passed as whole.
- [Bug 623](bug-623-misread-owners.md): an owners file that was cut or misread made `sync` delete names.
- [Bug 624](bug-624-reading-two-exports.md): the files of two exports were read as one backup.
- [Bug 625](bug-625-sync-deletes-all-own-names.md): a registrar's `sync` deleted all its names.
- [Bug 626](bug-626-sync-frees-used-glue.md): a registrar's `sync` freed a name whose glue others used.
- [Bug 627](bug-627-undo-leaves-a-thiefs-data.md): an undo left a thief's data in place.
- [Bug 628](bug-628-delegation-outgrows-the-import.md): a delegation grew until no export imported.
- [Bug 629](bug-629-held-name-with-a-quote.md): one held name with a quote made the backup unreadable.
- [Bug 630](bug-630-backup-without-holds.md): someone on the path could take all holds, locks and reservations out of a backup.
- [Bug 631](bug-631-stale-export-with-status-0.md): an export without saved updates exited with 0.
- [Bug 632](bug-632-export-of-a-lost-history.md): `export`, `sync` and a guard's AXFR took a lost history for the current zone.
- [Bug 633](bug-633-failed-export-destroys-the-backup.md): a failed export destroyed the last backup.
- [Bug 634](bug-634-export-with-a-long-serial-period.md): with a long serial period, a healthy cluster could not be exported.
- [Bug 635](bug-635-one-line-stops-sync.md): one line stopped the whole `sync`.
- [Bug 640](bug-640-honest-site-stops-the-log.md): a site that ran on through a rollback stopped the log.
- [Bug 641](bug-641-founding-beside-a-running-one.md): a second founding went ahead while the first ran.
- [Bug 642](bug-642-rescue-takes-a-lost-history.md): a rescue took a history that a rollback had abandoned.
- [Bug 643](bug-643-renamed-folder-loses-segments.md): a renamed data folder lost its segments.
- [Bug 644](bug-644-deleted-segment-at-a-last-site.md): a last site did not notice a deleted segment, and its warden ended the only copy.
- [Bug 645](bug-645-rescue-after-deleted-data.md): the rescue after deleted data folders was refused, or lacked saved updates.
- [Bug 646](bug-646-old-sites-are-not-told.md): three settings kept old sites from learning of their successor.
- [Bugs 647, 127, 179, 371, 756, 757 and 782](bug-647-old-sites-serve-until-told.md): old sites served until somebody told them to stop.
- [Bug 613](bug-613-moved-peers-are-not-found.md): a site did not find peers that had moved while it was down.
- [Bug 648](bug-648-no-export-after-withdrawal.md): no command read the zone out of sites that had withdrawn.
- [Bug 649](bug-649-rescue-without-a-site-key.md): a dead token kept a survivor out of the rescue.
- [Bug 650](bug-650-expired-signatures-in-a-rescue.md): withdrawn sites and their secondaries served expired signatures.
- [Bug 651](bug-651-mirror-transfers-a-lost-zone.md): after a rollback, a mirror transferred the lost zone.
- [Bug 652](bug-652-mirror-dark-after-a-rollback.md): a mirror stayed dark after a rollback, and the status called it current.
- [Bugs 755, 771 and 366](bug-755-rescue-loses-updates-in-silence.md): a rescue lost saved updates in silence, or could not use a sound site's.
- [Bug 660](bug-660-outage-shortens-a-wait.md): an outage shortened the wait of `retire-key`.
- [Bug 661](bug-661-rollover-does-not-wait-for-caches.md): a rollover did not wait for the caches.
- [Bug 662](bug-662-cancelled-rollover-and-cds.md): a cancelled rollover left the zone bogus below a parent that reads CDS.
- [Bug 663](bug-663-unusable-foreign-key.md): a foreign key failed the whole zone at BIND.
- [Bug 664](bug-664-older-order-undoes-a-newer.md): an older order undid a newer one.
- [Bug 665](bug-665-transfers-without-a-lease.md): a site transferred a zone that lacked saved updates.
- [Bug 666](bug-666-slow-sites-count-as-absent.md): slow sites counted as absent.
- [Bug 673](bug-673-lease-under-a-slew.md): a lease outlasted its grant while a time daemon slewed the clock.
- [Bug 689](bug-689-delays-of-the-genesis.md): four places used the genesis file's delays, and not those in force.
- [Bug 758](bug-758-old-stolen-identities.md): stolen identities of long-replaced replicas could feign an outage.
- [Bug 776](bug-776-older-soa-with-two-sites-down.md): marked denials had an older SOA where none is allowed.
- [Bug 667](bug-667-guards-transfer-and-its-serial.md): a guard's serial fell after its AXFR, and one serial had two zones.
- [Bug 668](bug-668-plain-updates-at-a-guard.md): a guard without TSIG signed for every local user, and signed old updates.
- [Bug 669](bug-669-false-verdicts.md): three verdicts were false, or needlessly unknown.
- [Bug 670](bug-670-updates-sent-after-a-stop.md): `--parallel` sent new updates after Ctrl-C.
- [Bug 671](bug-671-secret-in-an-error.md): a typing error published a TSIG secret.
- [Bug 672](bug-672-text-steers-the-terminal.md): other people's text could steer the terminal.
- [Bug 674](bug-674-wait-for-clock-under-ntpd.md): `wait-for-clock` ended as soon as ntpd started.
- [Bug 675](bug-675-share-of-zero.md): a share of zero blocked a renewal.
- [Bug 676](bug-676-ration-shared-with-a-successor.md): a thief could have its successor blocked for a flood.
- [Bug 680](bug-680-guard-full-of-settled-updates.md): after 100,000 updates an idle guard refused all others.
- [Bug 681](bug-681-one-client-stalls-a-guard.md): one client of a guard stalled the others.
- [Bug 682](bug-682-guard-marks-and-drops-codes.md): a guard marked a healthy cluster's answers, and dropped the code of a refusal.
- [Bug 683](bug-683-transfers-hang.md): transfers hung, or blocked each other.
- [Bug 690](bug-690-scout-pauses-three-survivors.md): three survivors refused at each overdue recovery.
- [Bug 691](bug-691-failed-secrets-volume.md): a failed `secrets/` volume ended a replica that could serve an outage.
- [Bug 692](bug-692-stalled-log-reader.md): a reader of standard error that stalled hung the warden.
- [Bug 693](bug-693-no-restart-after-a-full-disk.md): under `--no-restart`, a site went down when its disk had room again.
- [Bug 696](bug-696-validating-knot-and-foreign-keys.md): foreign keys stop a Knot secondary that validates.
- [Bug 692, in part](bug-692-hung-witness.md): a hung witness kept a killed warden's lock.
- [Bug 684](bug-684-mirrors-refuse-at-a-recovery.md): mirrors refused all queries at a recovery, and at a renewal in a rescue.
- [Bug 685](bug-685-far-mirror.md): a far mirror never got the zone, or refused queries.
- [Bug 686](bug-686-dark-mirrors-look-sound.md): mirrors stayed dark while the status said OK.
- [Bug 687](bug-687-mirror-forgets-its-past.md): a mirror forgot its past for IXFR.
- [Bug 688](bug-688-mirrors-falsify-alerts.md): scraped mirrors raised a false alert, and silenced the brake's.
- [Bug 694](bug-694-tight-disks.md): on a tight disk, recoveries waited, looped or left the zone outside segments.
- [Bug 695](bug-695-package-and-pin.md): the package took a site's folder, and a pinned program could not run.
- [Bug 697](bug-697-repeated-list-and-old-limit.md): a corrected list was refused, and the brake's warning came back.
- [Bug 698](bug-698-units-under-systemd.md): the units under a real systemd (mended, and never run).
- [Bug 699](bug-699-early-update-bars-others.md): an update that was not valid yet barred its whole connection.
- [Bug 759](bug-759-no-sandbox.md): without Landlock or seccomp, an intruder outlasted every recovery.
- [Bug 761](bug-761-old-share-of-a-site-that-is-cut-off.md): a site that is cut off keeps its old share (open).
- [Bug 762](bug-762-nonce-point-calculated-once.md): a nonce point was calculated only once without SIMD.
- [Bug 763](bug-763-share-with-a-second-name.md): a share with a second name was not overwritten.
- [Bug 766](bug-766-guard-goes-back.md): a guard went back behind what it had shown.
- [Bug 769](bug-769-erase-fork-went-by-the-date.md): `--erase-fork` went by the date, and so erased too much or too little.
- [Bug 770](bug-770-signatures-of-a-future-date.md): what was signed under a future date can be replayed then.
- [Bug 767](bug-767-young-snapshot.md): a rollback to a young snapshot went unnoticed (partly open).
- [Bug 774](bug-774-slow-recovery-begins-anew.md): a slow recovery begins anew, and recoveries cut transfers off (open).
- [Bug 772](bug-772-raise-behind-a-new-operator.md): a raise behind a change of operator aborted a replica that lacked the level.
- [Bug 779](bug-779-thief-in-a-slow-candidate.md): a thief in a clean candidate can stay for eight periods (open).
- [Bug 780](bug-780-parent-has-a-lost-key.md): the parent was left with the DS of a key that is gone.
- [Bug 781](bug-781-restart-of-a-needed-replica.md): three survivors refused while one was restarted.
- [Bug 891](bug-891-rollback-loses-a-key.md): a rollback to before a rollover loses the key (no fix).
- [Bug 1160](bug-1160-referral-passes-as-a-denial.md): `retire-key` took any reply without a DS for the parent's denial.
- [Bug 1163](bug-1163-glue-goes-back.md): a guard went back behind an address that it had shown as another name's glue.
- [Bug 1060](bug-1060-two-clocks-one-key.md): a client can bar another of the same key whose clock is behind.
- [Bug 850](bug-850-status-misses-stopped-updates.md): the status counted no fault while updates stood still.
- [Bug 860](bug-860-repeated-nsupdate-is-dropped.md): `nsupdate` got NOERROR for an update that was not applied.
- [Bug 861](bug-861-serial-falls-in-a-move.md): the serial fell in a move from another signer.
- [Bug 862](bug-862-receipts-under-the-zones-key.md): `receipt verify --dnskey` rejected true receipts.
- [Bug 863](bug-863-rollover-with-short-signatures.md): a rollover with short signatures made the zone bogus.
- [Bug 864](bug-864-history-omits-a-change.md): `septet history` left out a saved change.
- [Bug 940](bug-940-roster-of-a-lost-history.md): commands took the roster and the zone keys of a lost history.
- [Bug 800](bug-800-failing-execution.md): a block whose execution panicked ended every replica.
- [Bug 800, the rest](bug-800-block-that-kills.md): a block that killed its replica left the zone dark.
- [Bug 870](bug-870-left-out-site-stays-out.md): a site that was left out of a raise stayed out after its upgrade. Also bug 871.
- [Bug 880](bug-880-held-above-an-overlooked-record.md): a held name above an overlooked address spoiled every backup.
- [Bug 881](bug-881-silent-deletion-at-the-raise.md): the raise to level 8 deleted a hidden delegation in silence.
- [Bug 882](bug-882-export-of-an-earlier-cluster.md): `sync` with an export of an earlier cluster undid saved updates.
- [Bug 883](bug-883-update-that-changed-nothing.md): `sync` undid a later update that had changed nothing.
- [Bug 884](bug-884-stamp-before-a-byte-order-mark.md): the manual's nightly script failed for ordinary dumps.
- [Bug 885](bug-885-sync-never-matches-its-export.md): a cluster did not match its own export.
- [Bug 886](bug-886-undo-of-a-large-hoster.md): `sync` could not renumber a large hoster.
- [Bug 887](bug-887-restore-invents-an-owner.md): a restore gave the registry a name that had been free.
- [Bug 888](bug-888-quadratic-sync.md): `sync` took a time that was quadratic in a hoster's glue.
- [Bug 890](bug-890-third-site-carries-a-lost-history.md): an honest site carried a lost history's certificates over.
- [Bug 892](bug-892-transfers-wait-for-a-silent-site.md): one silent site made a guard's AXFRs queue.
- [Bug 893](bug-893-lone-transfer-is-cut-off.md): the only running AXFR was cut off.
- [Bug 980](bug-980-backdated-signatures.md): an expired update undid one that was signed just after its expiry.
- [Bug 981](bug-981-release-of-a-newer-hold.md): an older `release` lifted a newer hold.
- [Bug 982](bug-982-done-order-called-void.md): `submit` called a done order void as an outage ended.
- [Bug 777](bug-777-unbound-orders.md): an order from before the raise to level 8 undid a newer change.
- [Bug 1300](bug-1300-old-thaw-refused.md): for a week after the raise, the program of 0.1.0 could freeze and not thaw.
- [Bug 1315](bug-1315-dark-after-an-undone-restore.md): guards stayed dark after a restore had been undone.
- [Bug 778](bug-778-unsigned-replies.md): previews, histories and the status could be forged on the path (partly open).
- [Bug 1000](bug-1000-names-below-a-stray-cut.md): one stray NS line made `sync` delete all names below it.
- [Bug 1001](bug-1001-swallowed-records.md): a bad DS swallowed other names' records, and `sync` deleted those.
- [Bug 1002](bug-1002-file-older-than-the-cluster.md): bug 882 remained for exports of 0.1.0.
- [Bug 1003](bug-1003-empty-deletions-wipe-the-history.md): any key could wipe the history.
- [Bug 1004](bug-1004-half-changed-hoster.md): `sync` half changed a large hoster at level 7.
- [Bug 1005](bug-1005-far-mirror-under-bbr.md): under BBR, a far mirror refused queries.
- [Bug 1140](bug-1140-mirror-takes-over-too-soon.md): a large mirror's successor took the port before it had a link.
- [Bug 1020](bug-1020-damaged-witness-slot.md): a damaged witness falls back on its older record.
- [Bug 1010](bug-1010-unusable-apex.md): one unusable record at the apex made `sync` skip the whole zone.
- [Bug 1011](bug-1011-dropped-records-swallow-others.md): bug 1001 remained for records that are dropped.
- [Bug 1012](bug-1012-hold-beyond-the-history.md): bug 981 remained once the hold had left the name's history.
- [Bug 1040](bug-1040-second-hold-during-a-sync.md): `sync` deleted a name that got a second hold during the run.
- [Bug 1041](bug-1041-order-for-an-odd-name.md): `set-records` misread a name with `;`, `"` or `(`.
- [Bug 1042](bug-1042-large-held-name-stops-an-undo.md): one large held name stopped an undo with edited files.
- [Bug 1043](bug-1043-old-export-with-a-large-rrset.md): an export of `9c93cd50` with over 100 addresses of one host did not import.
- [Bug 1044](bug-1044-slow-handover-on-a-full-disk.md): on a full disk, a handover that took over 5 s held the recovery up for ten minutes.
- [What the fixes since 0.1.0 cost](cost-of-level-8.md).
- [Bug 990](bug-990-snapshot-from-before-the-upgrade.md): a snapshot from before the upgrade ignores its witness.
- [Bug 1120](bug-1120-votes-before-the-first-version.md): votes before the first version did not wait for the witness.
- [Bug 1141](bug-1141-slow-mirror-never-serves.md): a mirror whose first fetch was slow never served.
- [Bug 1162](bug-1162-left-over-slots.md): left-over slots of a witness made sites unfit at their next upgrade.
- Bugs [1180](bug-1180-end-epoch-below-level-8.md), [1181](bug-1181-obeyed-alone-and-stale.md), [1182](bug-1182-obeyed-alone-and-silent.md), [1183](bug-1183-end-epoch-lost-updates.md), [1184](bug-1184-no-detour-beside-idle-sites.md) and [1191](bug-1191-detours-darkened-guards.md): what was wrong with two fixes that were undone.
- [Bug 1350](bug-1350-undo-frees-a-name-of-the-registry.md): an undo freed a name of the registry's.
- [Bug 1351](bug-1351-undo-hides-an-address.md): an undo hid an address of the registry's.
- [The gap in the scene `sync`](scene-of-four-rebooted-sites.md): the check expected unconfirmed disks to serve.
- [Bug 1420](bug-1420-undo-frees-a-transferred-name.md): an undo freed a name of the registry's that had gone to a registrar.
- [Bug 1421](bug-1421-sync-undoes-an-idle-order.md): `sync` undid a later order that had changed nothing.
- [Bug 1401](bug-1401-pool-of-outcomes-blames-the-registrar.md): a used-up pool of outcomes was reported as a full quota.
- [Bug 1422](bug-1422-hidden-address-becomes-glue.md): an address that a delegation hid became its glue.
- [Bug 1423](bug-1423-skipped-name-is-deleted.md): `sync` deleted a name that it reported as skipped.
- [Bug 1425](bug-1425-undo-misses-a-name-of-the-registry.md): an undo did not report a free name that had become the registry's.
- [Bug 1441](bug-1441-history-of-glue.md): `history` denied the changes of a glue address.
- Bugs [1280](bug-1280-dark-with-clocks-ahead.md) and [1361](bug-1361-dark-zone-reported-as-served.md): what was wrong with a fix of bug 60 that was undone.
- [Bug 1331](bug-1331-two-restarts-beside-a-dead-site.md): two overdue restarts can meet beside one dead site.
- [Bug 1402](bug-1402-refusals-without-the-site-key.md): a site whose token fails refused queries at each overdue restart (open if it hangs).
- [Bug 1403](bug-1403-json-line-without-a-level.md): a replica's fatal error had no level in a JSON log.
- [Bug 1404](bug-1404-mirror-run-by-root.md): root's run of a mirror left files that its service could not open.
- [Bug 1332](bug-1332-warnings-under-an-old-warden.md): a new replica filled its log under a warden of 0.1.0.
- [Bug 1340](bug-1340-stop-first-after-an-outage.md): the reproducer of bug 612 showed again.
- [Bug 1370](bug-1370-sync-right-after-a-quota.md): `sync` missed a limit that was set a moment before.
- [Bug 1360](bug-1360-dark-mirror-of-an-old-replica.md): a replica of 0.1.0 did not report a mirror that no longer heeded it.
- [Bug 1400](bug-1400-orphan-glue-beside-a-held-name.md): orphan glue beside a held name got no owner.
- [Bug 1424](bug-1424-one-mark-stops-sync.md): one mark that did not fit stopped all of `sync`.
- [Bug 1426](bug-1426-sync-undoes-updates-during-its-run.md): `sync` undid updates that were saved during its run.
- [Bug 1513](bug-1513-idle-deletions-hold-up-sync.md): deletions of free names held up a run of `sync`.
- [Bug 1445](bug-1445-restarts-delay-a-rejoin.md): overdue restarts delay a rejoin.
- [Bug 1540](bug-1540-history-of-a-suffix.md): `history` told the changes of a suffix as those of a name below it.
- [Bugs 1530 and 1531](bug-1530-power-cut-passes-for-a-fork.md): what was wrong with a fix of bug 769 that was undone.
- [Bug 1532](bug-1532-failed-withdrawal-darkens.md): a withdrawal that had to be repeated darkened the survivors.
- [Bug 1533](bug-1533-late-withdrawal-ends-an-absence.md): a late survivor denied saved names once it had withdrawn.
- [Bug 1534](bug-1534-slow-witness-undoes-a-confirmation.md): a slow witness undid `site confirm-disk`.
- [Bug 1535](bug-1535-read-only-survivor.md): a withdrawn survivor on a read-only disk refuses after a restart.
- [Bug 1541](bug-1541-guard-doubts-its-own-repeat.md): a guard failed saved updates at handovers.
- [Bug 1201](bug-1201-reboots-in-an-outage.md): slow reboots in an outage darken the survivors.
- [Bug 1204](bug-1204-deleted-folder-taken-for-a-full-disk.md): a candidate took its deleted folder for a full disk.
- [Bug 1205](bug-1205-restarts-after-deleted-folders.md): overdue restarts darkened the zone after all data folders were deleted.
- [Bug 1206](bug-1206-log-end-overwritten.md): a second deletion overwrote the only copy of saved updates.
- [Bug 1207](bug-1207-late-rejoin-after-deleted-folders.md): three deleted folders stopped updates for two periods.
- [Bug 1230](bug-1230-digest-types-in-a-move.md): a move made the zone bogus if the DS records differed in their digests.
- [Bug 1231](bug-1231-fresh-volume.md): `site check` passed a folder that the site could not write.
- [Bug 1215](bug-1215-hung-reads-keep-the-lock.md), [1216](bug-1216-withdrawal-hangs-with-its-witness.md), [1217](bug-1217-new-volume-never-used.md) and [1317](bug-1317-other-mounts.md): a witness whose volume hangs.
- [Bug 1013](bug-1013-barred-survivor.md): a survivor whose replica was kept down darkens an outage.
- [Bug 1014](bug-1014-erase-fork-at-a-needed-site.md): `--erase-fork` at a site whose vote is needed stops updates for 14 s.
- [Bug 1015](bug-1015-stalls-on-small-disks.md): updates stall if every disk is too small for a recovery.
- [Bug 1080](bug-1080-starting-site-passes-as-lost.md): `rescue withdraw` took a site that was starting for lost.
- [Bug 1330](bug-1330-waiting-turns-stop-together.md): with `stop_first`, the turns that had waited stopped together.
- [Bug 775](bug-775-failures-of-the-last-check.md): no entry named some failures of the last check of 0.1.0.
- [Bug 783](bug-783-two-more-undiagnosed-failures.md): mirrors refused two queries, and a replica kept its memory.
- [Bug 1121](bug-1121-lone-site-after-a-founding.md): one old site that heard nobody denied saved names after a founding.
- [Bug 1440](bug-1440-late-survivor-cannot-withdraw.md): a survivor that turned up was told to wait for a cluster that had ended.
- [Bug 1442](bug-1442-survivor-that-has-not-dealt.md): a survivor that had not dealt ignored a long absence.
- [Bug 1443](bug-1443-survivor-of-an-earlier-key-period.md): guards refused beside a survivor that had missed a key period.
- [Bug 1444](bug-1444-survivor-that-missed-a-rollover.md): a survivor that had missed a rollover gave bogus answers.
- [Bug 1122](bug-1122-withdrawn-fork-serves.md): a forked site served the lost history once it had withdrawn.
- [Bug 1123](bug-1123-old-disks-serve-once-withdrawn.md): restored sites denied saved names once they had withdrawn.
- [Bug 1124](bug-1124-switching-one-survivor.md): the runbook of a founding darkened the zone.
- [Bug 1125](bug-1125-replaced-machine-withdraws.md): a machine that had been replaced passed as a survivor.
- [Bug 1126](bug-1126-second-founding-does-not-wait.md): a second founding did not wait out the lost sites.
- [Bug 1127](bug-1127-third-founding-asks-nothing.md): a third founding asked nothing about the second.
- [Bug 1128](bug-1128-erase-behind-the-firewall.md): old shares could not be erased behind the manual's firewall.
- [Bug 1170](bug-1170-told-to-serve-an-old-disk.md): `serve_stale` let a restored site answer once it had withdrawn.
- [Bug 1171](bug-1171-pending-machine-withdraws.md): a new machine that had not taken over passed as a survivor.
- [Bug 1161](bug-1161-name-registered-during-a-sync.md): `sync` took away a name that was registered during its run.
- [Bug 1142](bug-1142-mirror-refuses-at-a-tick.md): a mirror with secondaries refused queries at each tick of the serial.
- [Bug 1100, in part](bug-1100-saved-and-never-sealed.md): beside two faults and a cut link, updates were saved and never sealed. A third site now relays the link.
- [Bug 1070](bug-1070-restart-forgets-the-successor.md): old sites forgot a successor's seal when they restarted.
- [Bug 1129](bug-1129-dark-without-witnesses.md): all sites run and refuse after a reboot without most witnesses.
- [Bug 1090](bug-1090-expired-in-the-first-seconds.md): signatures that had just expired were sent.
- [Bug 1091](bug-1091-rejoined-site-seems-sound.md): the status said nothing of a site that had rejoined from an old disk.
- [Bug 1092](bug-1092-rescue-trusts-any-watermark.md): a rescue took a disk as sound on a witness that showed nothing of it.
- [Bug 1093](bug-1093-reserves-fill-a-shared-disk.md): the wardens of `septet up` filled a shared disk.
- [Bug 1094](bug-1094-guard-taken-for-a-secondary.md): in an outage, a guard at a secondary's address had no SOA.
- [A zone in segments under 20 minutes of updates](long-run-in-segments.md).
- [The scenarios that failed or were left out at 0.1.0, run again](check-after-level-8.md).
- [Bug 1172](bug-1172-unconfirmed-disk-serves-once-withdrawn.md): a restored site without its witness answered once it had withdrawn.
- [Bug 1173](bug-1173-replaced-while-down.md): a machine that was replaced while it was down answered as a survivor.
- [Bug 1174](bug-1174-advice-to-a-replaced-machine.md): the advice to a replaced machine was a dead end.
- [Bug 1190](bug-1190-braked-key-transfers-slowly.md): a key whose brake was used up made one transfer in each round.
- [Bug 1260](bug-1260-testimony-without-its-genesis.md): a second founding dropped the blocks of a testimony.
- [Bug 1250](bug-1250-sync-overlooks-the-apex.md): `sync` exited with 0 although the apex differed.
- [Bug 1251](bug-1251-backup-with-a-name-inside-another.md): a backup with a name inside another did not import.
- [Bug 1235](bug-1235-raise-of-the-serial-is-undone.md): an order for the apex undid a raise of the serial in its block.
- [Bug 1236](bug-1236-freed-names-keep-their-quota.md): a name without records never gave its quota back.
- [Bug 1200](bug-1200-names-given-to-the-registry.md): a transfer to the registry put names beyond an undo.
- [Bug 1232](bug-1232-breaks-without-a-step.md): the changelog lacked some changes that break programs.
- [Bug 1301](bug-1301-refused-raise-aborts-old-sites.md): a refused raise left a decision that release 0.1.0 could not read.
- [Bug 1302](bug-1302-sync-deletes-a-dropped-name.md): `sync` deleted a name that its export had.
- [Bug 1218](bug-1218-new-machine-cannot-withdraw.md): a new machine that had its share could not take part in a rescue.
- [Bug 1219](bug-1219-told-to-serve-backs-others.md): a withdrawn site with `serve_stale` made others deny saved names.
- [Bug 1316](bug-1316-nothing-found-and-nothing-said.md): a second founding that found nothing of the first did not say so.
- [Bug 1202](bug-1202-stop-first-takes-a-needed-vote.md): `stop_first` took a replica that the cluster needed. Also bug 1203.
- [Bug 2001](bug-2001-deadlock-behind-the-horizon.md): five sound sites never saved an update again.
- [Bug 2002](bug-2002-no-rejoin-beside-two-that-trail.md): three emptied sites never rejoin beside two that were behind.
- [Bug 2003](bug-2003-flapping-link.md): a link that flapped beside two dead sites was relayed after 5 s.
- [spare-connections](spare-connections.md): a silent link is replaced by a spare, directly or through a third site.
- [Bug H29, in part](bug-h29-late-after-a-cut.md): on the map, updates were late after a cut had healed.
- [Bug 2004](bug-2004-emptied-site-fetches-twice.md): an emptied site fetches the zone twice, and fills its disk.
- [Bug 2185](bug-2185-fetch-in-the-first-signing-fills-the-disk.md): a site that fetches the zone during the first signing can fill its disk once (open).
- [Bug 2005](bug-2005-scratch-room.md): the import needed more scratch room than the manual said.
- [Bug 2010](bug-2010-follow-undoes-a-takedown-after-a-stop.md): a zone that `follow` had stopped made it undo another key's deletion.
- [Bug 2011](bug-2011-follow-undoes-others-after-a-restore.md): `follow` undid other keys' updates in a cluster that was founded on a backup.
- [Bug 2012](bug-2012-follow-undoes-a-release.md): `follow` deleted a name within 5 s of its release.
- [Bug 2013](bug-2013-follow-misses-a-name-silently.md): `follow` neither made nor listed delegations below a held or empty name.
- [Bug 2014](bug-2014-follow-misses-a-restore.md): after a busy primary was restored, the cluster differed from it for good.
- [Bug 2015](bug-2015-follow-cannot-take-a-large-zone-from-knot.md): `follow` never got a second AXFR of 4 million names from Knot.
- [Bug 2016](bug-2016-follow-takes-the-last-ttl.md): of unequal TTLs in an RRset, `follow` took the last.
- [Bug 2020](bug-2020-undo-brings-a-thiefs-data-back.md): `undo` brought a thief's data back.
- [Bug 2021](bug-2021-undo-revives-a-deleted-name.md): `undo` revived a name that its owner had deleted.
- [Bug 2022](bug-2022-undo-with-an-age.md): the same `undo`, run again, reinstated the mistake.
- [Bug 2023](bug-2023-second-restore-revives-a-key.md): a second restore let a revoked key back in.
- [Bug 2024](bug-2024-registrars-of-another-backup.md): a restore took the `registrars` of another backup.
- [Bug 2025](bug-2025-undo-stopped-by-a-scanner.md): a scanner that changed nothing stopped an `undo`.
- [Bug 2026](bug-2026-undo-trips-over-its-own-deletion.md): `undo` tripped over its own deletion.
- [Bug 2027](bug-2027-imported-records-stop-an-undo.md): imported records stopped an `undo`.
- [Bug 2090](bug-2090-follow-sends-an-old-copy.md): `follow` put the cluster back to the copy in an old state folder.
- [Bug 2091](bug-2091-undo-overrides-part-of-an-update.md): `undo` took back a request that came with another change.
- [Bug 2092](bug-2092-undo-keeps-the-thiefs-glue.md): `undo` and `sync` kept a thief's glue and DS at a name whose imported server is invalid.
- [Bug 2093](bug-2093-undo-after-a-restore-claims-success.md): `undo` exited with 0 for changes from before its history.
- [Bug 2094](bug-2094-restored-cluster-repeats-an-update.md): a cluster that was founded on a backup executed an old update again.
- [Bug 2095](bug-2095-deletions-serve-queued-glue.md): at `memory_mb`, deletions made the zone grow.
- [Bug 2096](bug-2096-serial-after-snapshots.md): the serial could fall after going back to snapshots.
- [Bug 2100](bug-2100-fresh-freeze-is-refused.md): for six days after a thaw, a freeze that was proposed without the sites was refused.
- [Bug 2101](bug-2101-backup-with-a-future-date.md): a backup with a future date locked all registrars out of the restored cluster.
- [Bug 2102](bug-2102-history-blames-an-untouched-name.md): `history` listed orders about a name above that is no delegation.
- [Bug 2103](bug-2103-undo-fails-at-a-name-on-hold.md): `undo` restored nothing of a held name whose host had been deleted.
- [Bug 2104](bug-2104-damaged-volume.md): a damaged file of the archive was neither fetched again nor reported.
- [Bug 2210](bug-2210-neighbours-of-providers.md): a registrar that owned nothing aborted all replicas.
- [Bug 2211](bug-2211-batches-of-large-leaves.md): a batch of large leaves exhausted the memory.
- [Bug 2212](bug-2212-hosts-below-deep-cuts.md): 7,000 queries a second for one name took a whole thread.
- [Bug 2240](bug-2240-export-of-held-names.md): with many names on hold, one export aborted every site.
- [Bug 2241](bug-2241-held-names-stop-a-restore.md): no cluster could be founded on a backup with many held names.
- [Bug 2242](bug-2242-mirror-invents-a-pause.md): a mirror reported a pause that never was.
- [Bug 2213](bug-2213-step-beside-slow-witnesses.md): a timekeeper's step gets queries refused beside slow witnesses.
- [Bug 2214](bug-2214-lease-on-a-thin-link.md): a site that falls behind on a thin link loses its lease.
- [Bug 2215](bug-2215-restart-beside-a-cut-link.md): a restart beside two dead sites and a relayed link stops all updates.
- [Bug 2216](bug-2216-mirror-at-a-takeover.md): a mirror refuses queries as its site's understudy takes over.
- [Bug H44](bug-h44-nightly-sync.md): the nightly `sync` failed on an ordinary hold, and on the class `IN`.
- [Bug H1](bug-h1-neighbours-in-the-chain.md): deleting neighbours in the NSEC3 chain aborted every replica.
- [Bug H2](bug-h2-holds-of-look-alikes.md): one update that put look-alikes on hold aborted every replica.
- [Bug H3](bug-h3-failed-witness-flush.md): one failed flush of a witness made a sound disk look restored.
- [Bug H4](bug-h4-held-glue-and-the-quota.md): held glue evaded the quota, and a full zone took no deletions.
- [Bug H5](bug-h5-glue-of-a-provider.md): 4,000 queries a second took a whole query thread.
- [Bug H6](bug-h6-false-table.md): a false table held an export up.
- [Bug H7](bug-h7-slow-start-with-notify.md): with `notify`, a start took a minute.
- [Bug H8](bug-h8-dead-witness-fills-the-disk.md): recoveries beside a witness that was away filled the disk.
- [Bug H9](bug-h9-missing-card.md): a site without its public card overlooked its witness.
- [Bug H10](bug-h10-records-of-a-provider.md): a provider could pass its limit of 8,192 records.
- [Bug H11](bug-h11-guard-at-older-sites.md): a new guard at sites of 0.2.0 says NOERROR for a change that is not made.
- [Bug H12](bug-h12-unmounted-witness.md): an unmounted witness moved to the system disk.
- [Bug H13](bug-h13-mirror-takes-itself-for-a-trial.md): a mirror beside its site took itself for a trial.
- [Bug H14](bug-h14-clock-hides-a-pause.md): a coarse or stepped timekeeper hid a pause.
- [Bug H15](bug-h15-forgotten-pause.md): a missed pause was forgotten on a full disk.
- [Bug H16](bug-h16-own-address-as-timekeeper.md): the machine's own second address passed as a timekeeper.
- [Bug H17](bug-h17-retire-key-misses-a-server.md): `retire-key` missed a server of the parent.
- [Bug H18](bug-h18-older-orders.md): an older order took effect after a newer one.
- [K10](bug-k10-stamp-of-a-lost-history.md): `sync` took a stamp of a lost history for one of the present.
- [Bug H19](bug-h19-capital-m-is-a-month.md): `--refresh 10M` was ten months.
- [Bug H20](bug-h20-sound-settings-rejected.md): a warden rejected sound settings.
- [Bug H21](bug-h21-stale-secondary.md): a guard calls a stale secondary up to date.
- [Bugs H22 and K5](bug-h22-lost-history.md): the history of changes was lost, or was told in part.
- [Bug K7](bug-k7-flood-shortens-the-history.md): one registrar's flood pushes everybody's changes out of the history.
- [Bug H23](bug-h23-lost-sites-of-another-release.md): after a rescue, lost sites of another release deny saved names.
- [Bug H24](bug-h24-stale-signature.md): one hostile site gets a stale signature through a `fresh` guard.
- [Bug H25](bug-h25-guards-old-serial.md): in an outage, a guard's marked denial shows an old serial.
- [Bug H26](bug-h26-log-of-a-freed-name.md): `log` lists served records as deleted.
- [Bug H27](bug-h27-last-replies.md): a handover cuts the delayed replies to `nsupdate` short.
- [Bug H28](bug-h28-one-key-fills-the-table.md): one registrar slows every other's `nsupdate` to one update a second.
- [Bug H30](bug-h30-first-query-of-a-connection.md): sound sites refused TCP queries at a routine handover. Bug 2176 remains.
- [Bug H31](bug-h31-refusals-beside-lost-packets.md): sound sites refuse queries beside two dead sites and lost packets (partly fixed).
- [Bug H33](bug-h33-guard-asks-for-freshness-again.md): between continents, a guard holds queries for over 2 s at a handover (partly fixed).
- [Bug 2175](bug-2175-proofs-wait-for-a-shared-flush.md): between continents, a guard was 35 ms slower for a name that had just changed.
- [Bug H34](bug-h34-late-after-faults.md): between continents, updates are late around faults (partly fixed).
- [Bug H35](bug-h35-long-waits-after-faults.md): updates wait 7 s or more after faults have ended (traced).
- [Bugs H38 to H47](bug-h38-status-and-runbooks.md): gaps in the status, the alerts and the runbooks.
- [Bug H38](bug-h38-dark-mirror.md): a mirror was dark after its site had moved, and no alert fired.
- [Bug H39](bug-h39-backup-behind-the-firewall.md): behind the documented firewall, a site could make no proven backup.
- [Bug H40](bug-h40-going-back-to-snapshots.md): going back to snapshots was refused after a withdrawal, and left guards dark.
- [Bug H42](bug-h42-dead-secondary-and-mirrors-timekeeper.md): the status forgot a dead secondary, and hid a mirror's dead timekeeper.
- [Bug H45](bug-h45-recovery-between-ticks.md): a recovery between two ticks sent secondaries the whole zone.
- [Bug H46](bug-h46-site-check-passes-an-unfit-site.md): `site check` passed a site that could not answer, vote or recover.
- [Bug H47](bug-h47-wrong-blame-and-false-skew.md): the status blamed the firewall for hidden replicas, and showed a false skew.
- [Bug H41](bug-h41-no-command-for-orders.md): after the upgrade's first step, operators could freeze a cluster and not thaw it.
- [Bug H43](bug-h43-slow-or-throttled-timekeeper.md): a slow or throttled timekeeper escaped its alert.
- [Bugs H48 and H26](bug-h48-ordinary-arguments.md): ordinary arguments were refused, or read as something else.
- [Bug H49](bug-h49-waits-add-up.md): the waits of one name's updates add up.
- [Bug K4](bug-k4-overtaken-outcome.md): `nsupdate` was told an outcome that another program had overtaken.
- [Bugs 31 and 102, continued](bug-31-precedence.md): an update can say what it follows and reserves.
- [Bug 2260](bug-2260-a-chain-times-out.md): a chain of updates to a large delegation timed out.
- [Bug 2261](bug-2261-a-load-at-a-limit-crawls.md): beyond a limit, a pipeline got one outcome a round.
- [Bug 2262](bug-2262-reserved-bytes-slow-a-load.md): reserved bytes slowed a load that fitted its quota.
- [Bug 773](bug-773-loans.md): one registrar took all memory that a site lends.
- [Bug K13](bug-k13-mirror-never-learns-of-a-pause.md): a mirror never learnt of a pause that it had missed.
- [Bug K89](bug-k89-vote-not-on-disk.md): an engine sent votes that its journal no longer had.
- [Bug K90](bug-k90-starved-registrar.md): a hostile chair starved a registrar.
- [A bug without a number](bug-vote-beside-a-missing-witness.md): a restarted replica voted while its witness was missing.
- [Bug H50](bug-h50-lab-hangs-as-it-ends-a-cluster.md): the lab hung as it ended a cluster.
- [Bug K91](bug-k91-last-date-of-all.md): a parent dated 2^64 - 1 ms ended its leader's replica.
- [Bug 2034](bug-2034-overdue-updates-hold-up-all.md): after an outage, others' overdue updates held an ordinary one up.
- [A bug without a number](bug-glue-queue-passes-the-memory-limit.md): the queue of glue filled the zone beyond `memory_mb`.
- [Bug H12, continued](bug-h12-file-under-the-mount-point.md): what lay under the mount point still passed for the witness.
- [Bug H16, continued](bug-h16-local-ipv6-route.md): an address in a local IPv6 route passed as a timekeeper.
- [A bug without a number](bug-queued-glue-is-denied.md): plain hosts were denied behind the queue of glue, even after a saved change.
- [Bug 2037](bug-2037-restored-memory-beside-a-failing-witness.md): sites that are restored with their memory deny saved names while their witnesses are away.
- [Bug 784](bug-784-as-many-other-votes.md): a restored machine passed with as many other votes as it had lost.
- [Bug 2060](bug-2060-trial-by-listening-address.md): a site that listened on loopback passed for a trial.
- [Bug 2061](bug-2061-images-from-before-the-first-start.md): images from before the first start began the cluster again.
- [Bug 2062](bug-2062-room-and-roster-after-a-pause.md): after a pause, a site told an old room in a quota, and trusts its roster for too long.
- [Bug 2063](bug-2063-mirror-whose-date-is-held-back.md): a thief could keep a mirror by holding its date back.
- [Bug 2115](bug-2115-moved-trial.md): a cluster that was moved off loopback stayed a trial.
- [Bug 2220](bug-2220-undo-frees-a-name.md): `undo` with a registrar's key freed a name that had had no records.
- [Bug 2221](bug-2221-mirror-of-a-moved-trial.md): a mirror in a cluster that was moved off loopback took itself for a trial.
- [Bug 2222](bug-2222-undo-trusts-wrong-dates.md): `undo` picked changes by their dates.
- [Bug 2223](bug-2223-rescue-export-has-an-old-date.md): `rescue export` had the date of the survivor's own seal.
- [Bug 2224](bug-2224-sync-lag-trusts-wrong-dates.md): a step of the clocks ate the margin of `sync --lag`.
- [Bug 2225](bug-2225-backup-with-a-past-date.md): a backup from clocks that were behind let the new cluster repeat its updates.
- [Bug 2226](bug-2226-freeze-refused-after-a-wrong-date.md): a thaw under a wrong date got later freezes refused.
- [Bug 2227](bug-2227-log-omits-orders-about-glue.md): `log` and `history` omitted orders about the glue of a name without NS records.
- [Bug 2228](bug-2228-sync-restores-nothing-of-a-held-name.md): `sync` restored nothing of a name that was held after the export.
- [Bug 2229](bug-2229-voting-keys-outlive-rescue-erase.md): a running survivor kept its voting keys after `rescue erase`.
- [Bug 2270](bug-2270-undo-starts-at-a-wrong-date.md): `undo --since` began at a date that had been ahead.
- [Bug 2271](bug-2271-fetch-in-the-import-aborts.md): a site that fetched the zone while held names moved into the books aborted.
- [Bug 2272](bug-2272-undo-misses-a-step-at-a-volumes-end.md): `undo --since` missed a step of the clocks that ended with a volume.
- [Bug 2273](bug-2273-history-blames-a-neighbours-order.md): `history` listed orders about a neighbouring host.
- [Bug 2274](bug-2274-log-since-hides-changes.md): `log --since` hid the changes from clocks that were behind.
- [Bug 2275](bug-2275-a-step-within-a-pause.md): `undo` and `log` miss a step back that leaves the dates in order.
- [Bug 2230](bug-2230-registrar-named-dash.md): a registrar called `-` spoiled all backups.
- [Bug 2265](bug-2265-late-first-uptime.md): a rebooted site's first uptime came too late to refute a step.
- [Bug 2266](bug-2266-late-tick.md): the serial ticked over 400 ms late.
- [Bug 2267](bug-2267-straggler-scene.md): a test set its scene only by luck.
- [Bug 2116](bug-2116-timekeeper-that-keeps-leaping.md): a timekeeper that kept leaping ended all leases.
- [Bug 2117](bug-2117-mirror-ages-seals-by-a-raw-clock.md): a mirror that had run for weeks took every seal for an old one.
- [Bug 2118](bug-2118-parallel-updates-went-one-by-one.md): between near sites, parallel updates went one at a time.
- [Bug 2140](bug-2140-acknowledgments-disagree-on-the-room.md): on the map, acknowledgments disagreed on the room in a quota.
- [Bug 2141](bug-2141-out-of-memory-at-160-million.md): with 160 million names, a recovery can use up 32 GB.
- [Bug 2142](bug-2142-chair-falls-behind-a-backlog.md): an honest chair can lose its seat behind a backlog.
- [Bug 2085](bug-2085-candidate-gives-up-before-it-asks.md): a candidate refused queries for lack of a lease that it had not yet asked for.
- [Bug 2035](bug-2035-follow-agrees-with-a-stale-copy.md): `follow` agreed with its own stale copy, and then undid a release or a takedown.
- [Bug 2036](bug-2036-retire-key-credits-a-stray-banner.md): `retire-key` credited a reply to the server of an earlier banner.
- [Bug 2070](bug-2070-a-batch-passes-the-share.md): a whole batch got past a registrar's share in an overload.
- [Bug 2071](bug-2071-a-pause-lets-a-flood-in.md): each pause in an overload let a new flood in.
- [Bug 2072](bug-2072-callers-use-up-the-descriptors.md): a stream of callers used up a replica's descriptors.
