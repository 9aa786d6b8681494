# A review of the changes since 5687807, and of the tests that changed with them

The reviewer wrote none of these changes. Each was read as by an attacker who holds two sites, and as under a crash,
a power loss, a pause, a stepped clock or a full disk, against the Rules of [the design](../docs/DESIGN.md). It took
half an hour, and most verdicts rest on reading alone. The mends below have had [a second reader](#a-second-reading).

No way was found to break P1 to P4. Four faults bore on P5.

## Mended

| Finding | Shown by | Mend |
|---|---|---|
| **A slow network got no fresh answer at all.** The wait of a query had been cut from three leases to little more than one. Where a grant takes longer than that, every answer was marked, and one without EDNS was SERVFAIL. | `a_network_far_slower_than_its_setting_is_slow_and_not_stuck` hung. It is unchanged, and passes. | While f + 1 sites take more than a lease to grant one, the old limit holds. Two sites cannot feign that: `queries_wait_longer_on_a_slow_network_and_two_sites_cannot_feign_one`. |
| **A hung replica cut off TCP at other sites of the same user.** The kernel counts the connections that wait in all of a user's hatches against the sender's limit on open files. Wardens kept the usual 1,024, and a hatch holds a few hundred. Root is exempt, and so is a cluster that `up` has just founded, so no test saw it. | With a limit of 128 and 256 connections at a stopped replica, a healthy site reset `dig +tcp`. Now `connections_that_wait_for_a_hung_replica_cost_no_other_site_its_own`. | The warden raises its limit. |
| **A leader's silence could burn the next leader's turn.** Simplex sets a view's timeouts one flush before it reports that view. A leap for the silent leader in between fell on its successor. With two sites abstaining, one such voter costs an honest leader its turn, and earns it the blame. | Reading Simplex, and `a_leaders_silence_uses_up_no_timeout_of_the_next`. The attack was not staged. | No leap once Simplex has asked who leads a later view. A hostile next leader may so make us wait out a dead one's timeout, as we used to. |
| **The guard closed a silent line just as it began to rank it last.** Both took 1 s. | `sites_that_have_all_been_silent_are_still_asked` hung in 2 of 12 runs. Unchanged, it now passed 24 of 24 on two cores. | A line is closed after 1.5 s. |

The first and the last had been seen by others, in the tests named. The first is a choice: on such a network an answer
cannot be both fresh and within a lease and 200 ms. It is fresh, as before, and [the promises](the-check-in-full.md) now say so.

With the mends, seeds 100 to 199 of the simulation pass, as do its fixed seeds and the tests of hostile leaders.

## Left

All by reading.

- **Junk makes the next block light.** A leader leaves room for what is ordered and not yet executed, and counts its
  parent's updates unchecked. A hostile leader that fills its block with junk holds the next one to 64 names. That
  costs throughput under heavy load, in two honest turns of five at most.
- **The margin of a query's wait is thin.** A hostile holder can keep a version for a lease, its 3% and two delays: 462 of the
  500 ms. If honest sites execute more than a delay apart, an answer about a changing name may be marked.
- **Familiar addresses can be faked** by a registrar, or by a site that resends others' undecided updates from invented
  addresses. That pushes real ones out of the 4,096, and UDP is then as it is for strangers. TCP is not touched.
- **The books changed and their format number did not.** A cluster that was founded before f04ff49 cannot be upgraded
  in place, and nothing tells its operator why.
- **On one machine each loopback address has a share of the transfer port**, so a local user can open any number of connections.
- **A candidate may copy an image while the old replica shrinks it.** It then fetches what is missing.

## Found sound

| Change | Why |
|---|---|
| Fences that are put off | What a replica claims to have fenced is what its queries see, and it exposes nothing above that. The block that greets is never put off. |
| Early hello, shorter grants, a longer retirement | The hello still follows the old incarnation's end. A grantor keeps whatever length it gave. The warden still kills at a fixed time. |
| Truncated replies that do not wait | They hold no record and no serial. |
| A waiting room for each worker | Each asks to be woken before it loads the view, and loads it after its queries have arrived. |
| Timers on the uptime | No reading of that clock is compared with a date. A block 1 ms after its parent is always let in, but honest leaders keep the pace, so the log cannot run ahead by it. |
| The vote file that is made ahead | It is made as any other, and is empty. Simplex opens all files before it removes one, so no file with votes is taken for new. Flushes of votes are as they were. |
| Files that are shrunk | Only after the image that replaces them is flushed. The warden shrinks only what has no name left, and overwrites secrets first, as before. |
| Link budgets | What a hostile site can ask for is sent to it alone, and gossip is bounded below the floor. So it cannot run up an honest site's account with a third. |
| The order of turns, and fines | The order is a function of the log. A vote to nullify is safe at any time. A fine takes three honest votes to nullify. |
| Sockets | No descriptor passes from one incarnation to the next, or back to the warden. |
| IXFR from recalled serials | Each is checked against its seal, and none above the exposed serial is sent. |
| Settling by decided updates | An update is judged again under the lock as it enters, and a skipped block or a new second brings a full pass. |
| Keys | Only a second handle on the vault went. What is written and erased, and when, is the same. |

## Tests that changed

| Test | Change | Was the old one wrong or obsolete? | Verdict |
|---|---|---|---|
| Simulation: liveness, clocks | Clocks jump within 4 s, which excuses nothing | It excused a fault of the product | Stricter |
| Simulation: rare events | "stops for its clock" went, and two came | That code is gone | Stricter |
| Simulation: attacks | `revoke` and `spoil-sockets` are not drawn | They are new, and each seed keeps its faults | The same |
| Check: dead connections | The recorder gives up when the server's kernel is mute for 3 s | Yes: it blamed the product for its own wait | As strict. That is beyond the 2 s, and silence counts across retries. |
| Check: still names | Only the true neighbour excuses | It excused too much | Stricter: an added name can only take an excuse away |
| Check: refusals, owners, seals' times, one replica behind another, lags | New | | Stricter. A lag excuses nothing. |
| Check on separate machines | The recorder's machine keeps fewer closed connections | Yes: it ran out of ports | The same load and limits |
| `only_what_a_fenced_version_changes_waits` | Follows a truncated reply to TCP | Obsolete | As strict. A new test pins the empty reply. |
| `what_only_tcp_can_carry_does_not_wait_over_udp_too` | Asks for a small proof, not a large one | | Stricter |
| Server: `public.rs`, `waiting.rs` | One UDP socket | Yes: it took replies to be in order | As strict: one client only ever reached one thread. Three tests keep two. |
| `a_child_process_serves_the_sockets_that_it_inherits` | No longer checked HTTP | The listener is gone, but a hatch took its place | **Weaker. Mended:** a connection must come by that hatch. |
| `no_datagram_is_lost_while_successors_take_the_port` | Waits for the old queues | New, and changed before it came in | Sound for the steering. It does not test the warden's 150 ms, as [sockets](sockets.md) admits. |
| `septet-lab ask`, bench | Each process has its own address | Yes: it got the last run's replies | As strict, and a new test shows that a wrong question is caught |
| The lab's delay | Dials from each site's own address | | Stricter: sites no longer pool their shares |
| `bad_dealings_leave_no_honest_site_without_its_share` | Wants both dealers named | | Stricter |
| Guard: nobody is accused | Counts the 49 lines | It passed on none | Stricter |
| Confinement | One more attack | | Stricter |
| `a_whole_history_is_pinned` | Pinned anew, once | The schedule has a new field | The same. No refactoring moved it. |
| `salvage_loses_only_the_damaged_chunks`, one line of the overlay's model | Removed with their code | Obsolete | Sound. Damage to a large image is still tested. |
| Lingering, and a leader's silence | Rewritten with their code | Obsolete | As strict |

## A second reading

By another reviewer, at 97828c6, and by reading alone: nothing was built, run or staged. It covered the mends above, the
back row and the rush (3f0d915, 97828c6), and sections 5 and 6 of the design against `replica/fresh`, `server/respond.rs`,
the waiting rooms and the warden. Resharing, transfer and the zone's list of changed leaves were not read.

**The four mends are sound.** `a_child_process_serves_the_sockets_that_it_inherits` is as strict as at 5687807: where it compared
the address of a listener, it now compares that of a connection which came by the hatch.

**No way was found to an unmarked answer that lacks a saved update**, but for the frozen machine that SECURITY.md names,
and for secondaries, which are outside the promises.

| Finding, as of 97828c6 | Smallest mend |
|---|---|
| **A hostile replica can outlive its replacement.** `ptrace` is not denied. After `PTRACE_TRACEME`, `waitpid` reports a stop of its first thread, the standard library keeps that as its end, and `Child::kill` sends nothing. Its other threads go on, with its secrets and sockets. A traced thread other than the first would hang the warden's `wait`. | Deny `ptrace` in `warden/confine.rs`. |
| **A forgery that is dated ahead earns no rest.** Its signature is checked, but the answer is SERVFAIL (`KeyMayCome`), and only NOTAUTH makes a connection rest. Nor does it end a peer's batch of gossip. This is older than the rush, which left the rest itself as it was. | Take that answer for a forgery in both places. |
| **Strangers can make up a rush, and its members can leave it at will.** Malformed updates count as refusals, and a replay of any saved update counts as a success. | Count only verdicts that waited for the log. |
| **In a rush the rest is for each update.** After two refusals, an honest update behind k more on its connection waits up to k + 1 seconds before it is looked at, and a success does not end a rest that has begun. All that a guard relays shares one connection to each site. | End the rest at a success, and state the exception to P5. |
| **The back row can take an honest registrar past 2 s.** Two refusals put it there, and time forgives none. It may wait a second for the front row, and among more than 1,024 rivals that fill the row it gets one update in at a time. | State the exception to P5. |
| **The rows merge when they are needed most.** After a second all of the back row comes forward, in order of arrival. Once it takes longer than that to drain, a front update waits behind the first update of every rival that came before it. | Give the overdue a fixed part of a block. |

The rows only reorder a block, and none gets lighter, so they make no honest leader look like a censor. One that turns away gossip
for the back row could, but only with 3,072 of that row waiting and a block of under 64.

Two residues, neither against P1 to P3. A fetched step may span several versions, so a leaf that changed and changed back within it
is not fenced: its answer is then early, and not stale. And outside the systemd unit, on a kernel with the x32 calls, those pass the replica's filter.

All six were mended as proposed, and the x32 calls are denied. The tracing attack was not staged: the test shows only that
the call is refused. The mends of this second reading have had no reader but their author.

## A third reading

By a reviewer who wrote none of it, at a8d2d41. It covered all changes since 3a60570 but those to `crates/check`, and the mends
that had had no reader: 295d78b, f4a2b13, 2ab1d88, b64e32c, 542f5d9, 0e4d0d8 and cb05c7b. Those seven are sound. No way was found to
break P1 to P4: `reach.rs` decides only who waits, and the lease is worked out as before. No attack was staged.

**Mended: two more ways for a source to stick to a candidate.** A source chose its port by the head's roster. So a replica that had
executed a handover, and then lost its connection, asked only the successor for that block's seal. But the old incarnation signed it,
and the successor never asks its own site. If two sites withhold their nonces and the old one alone has the seal, all wait. Likewise a
connection stayed on a port that the roster had since left to the next candidate. The port now goes by the sealed version's roster,
and a connection with no news is kept only if it is to that port. Each case has a unit test that fails without the mend.

Left, all by reading:

- **The old replica can put off its restart.** It shares its site's 24 connections at each peer with the candidate. By taking them it makes
  the candidate report `Stranded`, and is restarted when that one is given up, after a refresh period of 60 to 600 s, and not after 20 s.
  It could gain as much before, by taking them ahead of the ticket. So the Rule holds as it did: with that bound, and not to the letter.
  Two hostile sites cannot bring the report about, as four others answer.
- **An outage that outlasts a candidate still ends in a restart**, whether that candidate is stranded or not.
- **`Retimed` and the ancestors of blocks have no tests of their own.** Only the simulation meets them. `Stranded` has had one since.
- **Marks and holds can stay with a candidate**, since either incarnation takes them. That costs one of six witnesses, or steps that were not kept.
- **A replica that is paused between a message and its client's half-close** takes that client to have given up. The client must send again.

Simplex reads a time from a lane only where it fetches certificates, so `Retimed` covers the one place where the two clocks meet.

| Test | Verdict |
|---|---|
| `formats.rs` | Stricter: a genesis of the earlier format must be refused too |
| The lab's flood | Stricter: it asks for the most ancestors |
| The lab's `Letter::block` | **Weaker. Mended:** it showed only the oldest of a message's ancestors, so attackers let others through. They now see all. |
| Simulation | Stricter: the outage comes after all that was checked before, on dice of its own, and a seed and a rare event were added |
| A leader's silence | The same: only its set-up moved |
| Confinement, `lateness.rs`, `stall.rs` | One more attack; the same; moved with its constant and as tight |
| `a_source_does_not_stay_with_a_candidate_that_has_no_news`, `a_holder_that_falls_behind_is_cut_off_later_than_one_that_is_not_heard` | New. Each fails with its mend taken out. |

The two mends of this reading, e9a5228 and c823b8b, were then read by the author of the changes, who found them sound.

ba066f7 was read by a reviewer who had not written it: the simulation's test of rare branches is **as strict**. It keeps every seed, branch and assertion,
and the three added seeds must keep every promise too. Each reaches the branch that the old ones had ceased to, a finalized block of an ended epoch.

`a_whole_history_is_pinned` was pinned anew after that. The format's number is in the cluster's digest, and so in every signature.
With the number put back to 1 the old pin holds, so nothing else has moved.

A fourth reader, who had written none of them, read the last three changes. The new pin is as strict. So is the probe for free ports, which was
changed after a test's cluster met a taken one: most likely a delay proxy that an earlier test had left in the same process. In f29949c they found
[a stall](long-outages.md#a-cold-recovery-beside-a-flooder).
