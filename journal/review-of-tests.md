# A review of the tests that changed since 8a95b90

When a fault test fails, the system is fixed. A test that was itself wrong may be replaced by one as strict, and someone who did not
write the change checks that. This is that check, for the commits from 8a95b90 to 44f5883, and for the changes to `slow_leaders_...` and `a_fetch_that_stalls_...`,
which were read before they were merged. The reviewer wrote none of them. Nobody has yet checked the reviewer's own mends.

The reviewer read the diffs of the tests, the simulator's checks, the hostile behaviours, the models and the independent checker, and
compared the test functions of both ends by name and body, so as to find the deleted ones. A verdict rests on reading unless it gives a run.

**A gap in the record.** The changes between [the previous review](review-changes.md) and 8a95b90 were reviewed too, but the record of
that review was lost, and it was not repeated. Three of its mends are in 25fb07a, 771850b and 6db8dec.

## Weakened, and now restored

| Test | What was lost | Now |
|---|---|---|
| `a_site_does_not_shed_its_lateness_with_its_identity` | It was deleted with the rule for late holders (1e24283). The rule came back (f1a598f), and the test did not. | Restored, and **it failed**: each new incarnation of a late site got full leases again. That cost time only. An incarnation now inherits its site's lateness. |
| `saved::loaded`, in the simulator | It said that what a replica acknowledges is on its own disk. Since acknowledgments come before the seal (646db3a), it covers sealed versions only. | `check/durable.rs` (d4acaaf) requires a flushed block at 2f + 1 sites at each acknowledgment. The gap was real: with the last write left out of each flush of blocks, the other checks failed 3 of 24 seeds, and a direct check of the reviewer's own failed all 24. |
| `hostile_registrars_get_their_updates_decided_...` | The new case `fat-singly`, which stands in for the old `fat`, allowed any number of refusals. | It allows none, and passes. |
| `a_hostile_registrar_harms_no_other` | Its deep update shrank from 1,023 prerequisites to 156, the most that are now allowed, and nothing sent the old one. | The old one is sent too, and must be refused. It passes. |
| `a_holder_that_trails_gets_its_queries_covered_...` | When it was merged into the test of being cut off, the assertion went that a trailing holder's lease keeps pace. | The assertion is back, and holds. |

## Changed after they had failed

| Test | Verdict |
|---|---|
| `a_flood_in_every_lane_...`, whose attacker was changed after two timeouts (cd28a3e) | **The attacker was wrong, and the new one is stronger.** The suspect was the new serving thread of low priority. So both attackers ran side by side against it, and logged why each round ended. The old one completed 5 of 3,702 rounds. All others ended because the victim lacked what was asked for, nearly always steps after a height that has no version. The new one completed 399 of 399. No request of either timed out. |
| `an_attacker_who_moves_from_site_to_site_...` | **Stricter.** It had needed the whole run to fit into the 2 MB of steps that a site keeps. It now records them as they come, as an attacker would. The counts of stolen shares are the same, abandoned resharings are tried too, and so are a charter and a receipt. |
| `the_dealings_of_an_abandoned_resharing_...` | **As strict.** The second theft now waits until the key has been overwritten, and not only renamed. The promise is about thefts after the erasure. That this was the cause of the failure is inferred, and was not observed. |
| `holders_that_never_fence_add_less_than_120_ms` | **As strict.** It compared with a run without faults, which had become 195 ms faster, while the attacked run had not become slower. Its successor has absolute limits. Its name is no longer true of the system: until they lose their leases, such holders add about 290 ms at D = 100. |
| `slow_leaders_lose_their_turns_and_again_after_probation`, now with a site delay of 200 ms | **Not as strict by itself, and as strict with a companion.** It failed once at a load of 130. The short timeouts let the attacker waste about 95 ms, which a busy machine's honest leaders do too. The new setting gives it about the time that it had at 8a95b90, but nothing then tested the default. `slow_leaders_lose_their_turns_at_the_default_timeouts` now does, in virtual time. |
| `a_fetch_that_stalls_while_few_peers_are_ahead_is_found` | **As strict.** The search had ceased to find its planted bug. It gained cases that strike five sites in one instant, and lost none. The same bug must break the same promise. |
| The mutant `ConditionMetByAnotherRun`, never committed | It was harmless, and so could not be caught. A direct test has its place. |
| The model's mutant `RestartsWithoutCover` | **As strict.** It is narrower, and must still be found under the same promise. |

## Obsolete with their code, or as strict

| Change | Verdict |
|---|---|
| `revoke`: the leaders need no longer lose their turns | Obsolete, as voters now ignore a leader's vote to nullify. So is the stopwatch's test of it. The successor is a real test: with Simplex's skips turned on again, `leaders_that_revoke_their_blocks_delay_nothing` failed with 293 ms against 181. |
| `slow-leader`, retimed | As strong. In the simulator at D = 25 its views took about 148 of the 160 ms allowed, and no honest voter timed out. For its test, see above. |
| `grind`, retimed | As strong. Honest voters wait out its views, and the slowest update took 1,558 ms at D = 100. The test of the bound requires at least 1,000 ms, so a harmless attacker fails it. |
| `slow-fence`, `false-lease`, `false-ack` | They follow the new messages. `slow-fence` was made simpler and then put back. Its test is as it was. |
| `stuff` and `replay` fill a block only to the legal limit | Stronger, as a fuller block now gets no vote. `forge-updates` and the mempool's tests still try those. `stuff` has the key of a registrar whose updates are not measured, so it says nothing about the registrar that was robbed. |
| `fat` must be refused | The limit is new and deliberate. What the old case asked of honest registrars is still asked. |
| A suspension is no longer a final refusal | A change of design. The tests of a freeze are the same, and new ones cover the suspension. |
| A forged copy no longer ends a block | Stricter: the real update behind it must be saved in that block. |
| The mempool's rows and light blocks, the leaping clock, and the first leaders of an epoch | Obsolete. Each property has a successor. A new incarnation now leads last or last but one. A storm of hopeless attempts is now tested only by its rule and on real processes, and no longer with 2,000 registrars. |
| The pace of a backlog, in `fairness.rs` | It follows new rates and a weight for large updates, with the same tolerance of one update. |
| `freshness.rs` | Stricter: the same seeds and thresholds, 16 mutants for 9, two incarnations side by side, and stolen identities. |
| `lateness.rs`, now `lease_timing.rs` | As strict, but for the two entries above. A site that hears nobody takes itself for cut off after 500 ms, where it was 300, and one that falls behind after 500, where it was 700. The limit on a query's wait has not grown. |
| The simulator's retiring replica waits for its queries | It follows the real process. Old and new incarnations overlap for longer. |
| The simulator excuses less around wrong dates, and requires damaged sites to heal | Stricter. |
| A measured run reports a missed 2 s at its end | As strict. Other runs still stop at once. |
| The checker lets a seal's time follow a stepped date | Only in the new disasters, by the size of the step, and at more than f sites. A planted history tests each of these bounds. |
| The checker's limits follow the short leases | Stricter. The gap is still 600 ms, marks are due sooner, and none is allowed beside hostile sites. |
| The guard's 7 × 6 counters of lies, the charter's keys, `two_liars_of_seven_...`, the ports of a confined replica, approvals by new keys, `dns_redirected`, facts for leaves, and pinned encodings | They follow the code, and assert the same or more. |
| The server's test of grants of no length | The call for a lease that it waited for is gone. Its assertions are the same. |

## New tests that had not been seen to fail

Each rule was switched off in turn.

| Rule | Tests that failed |
|---|---|
| A signer's share of a block | `one_registrars_fullest_block_...`, `a_voter_refuses_a_block_beyond_any_limit`, `after_hostile_turns_...` |
| A voter samples signatures | `a_voter_lets_a_few_forgeries_pass_and_not_hundreds` |
| The window of work in flight | `ordering_does_not_run_away_from_the_signers`, `on_a_slow_machine_...` |
| The limits on growth, outcomes, rewriting and labels | One test each, in the ledger's `quotas.rs` and `limits.rs` |
| A new key approves its own order | `no_key_is_trusted_that_nobody_has_shown_to_hold` |
| A cancelled machine erases its keys | `a_machine_whose_order_is_cancelled_...` |
| The replica calls that erasure | **No test covered it**, since that one makes the call itself. The new `a_running_machine_erases_its_period_keys_...` does, and fails without the call. |

Two of the reviewer's first mutants proved nothing, and were redone: one multiplied a quota of zero, and Simplex refused the settings of the other.

## Later changes

Two further reviewers read the changes up to 824ec22, and ran nothing.

| Change | Verdict |
|---|---|
| The check on deletions judges those that came before the simulator destroyed a site's data, and only then forgets what the site had stored | As strict. Seed 104027 failed because it did so in the other order |
| Five victims fall as soon as the first comes to the step | As strict: the same bug must be found, and the old cases remain |
| A plan of the searching attacker waits 3,100 ms and not 2,397 | Stricter: only the new one marks answers without the fix |
| The test of a forked site passes `--erase-fork` | Stricter: it also shows that `--cold` alone is refused and keeps the history |

## The changes since 28aa5c4

One more reviewer, who wrote none of them, read the diffs up to 76d6b2b and compared the test functions of both ends by name and body.
Each attacker and each of the worst plans was also run in the simulator against both ends. Nobody has yet checked this reviewer's mends.

### Weakened, and now restored

The rule that [passes over a leader that is behind](view-timer.md) blunted every attacker that sent no certificates. No test was edited, and none failed.
The times are those of the slowest update at D = 100, in ms.

| Test | What was lost | Before | Blunted | Now |
|---|---|--:|--:|--:|
| `two_hostile_leaders_in_a_row_...`, and the other tests with `grind` | Its views were cut short. The test's lower limit of 1,000 ms was met by `slow-fence` alone, and is now 1,500. `grind` now sends the certificates that end a view, 60 ms late. | 1,741 | 1,141 | 1,692 |
| Four of `the_worst_plans_...` | The same. Each now has a twin that sends those certificates late. These are the figures of the worst. | 1,916 | 913 | 1,914 |

The bounds hold against the restored attackers. On the map, in the simulator, two `grind,slow-fence` cost 1,927 ms with a handover every 5 s, and no answer was marked.

| Test | What was lost | Now |
|---|---|---|
| `updates_hidden_behind_a_forgery_..._though_an_honest_leader_is_benched` | It passed when the attackers themselves were benched. Once `starve` was mended, an honest leader was benched only as the run ended. | The benched leader must be honest, and the attack lasts 20 s and not 15. A new plan benches one beforehand, and must break its bound with the planted bug: 536 ms against 211. |
| The fixed seeds | A quarter of all seeds gained the hostile neighbour, among them 126, 103439, 104822 and 119090. So those no longer ran with the workload under which they had failed. | Such a seed runs both ways. `--plain` replays the old one. |
| Every simulated run | Updates that ask for a signed acknowledgment are now passed on late, and Septet's own client sends only those. The simulator sent none, so its censors met only the prompt gossip. | A quarter of the seeds ask, and so does `--measure --receipts`. A new test requires that such censors are benched, which takes until 3.3 s and not 3.2. Without the sample that is passed on at once, they never are. |
| The second half of `views_that_are_never_finalized_...`, which is new | It could not fail. With every return counting there were 583 views, against 495, and the limit was 600. | The limit is 540. |

### Changed after they had failed

| Test | Verdict |
|---|---|
| The 2 s in `check/live.rs` no longer count a site whose voter's disk was destroyed | **The old check was wrong, and the new one is as strict.** In seed 103439 two sites had lost their disks and two had crashed, and in 119090 one had lost its disk, one was down and one had flipped bits. The check asked three and four voters for a quorum of five. It already excused lost votes, but looked at the stand-in and not at the voter. The excuse ends with the handover, and each run must end with none left. In 30 other seeds it excused 4 of 449,446 looks at a correct site. With the old check 103439 still fails, and 119090 no longer does. |
| `updates_that_are_hidden_behind_a_forgery_are_saved`, whose attacker now hides first | **The attacker was wrong.** It waited for a benching that only noise brought about in time. The test and its limits are the same. |
| `twins_of_one_site_are_one_voice` waits for a pid file to go | **The test was wrong, and is as strict.** Its own copy of the site's folder raced with the warden. The attack and the checks are the same. |

### Obsolete with their code, or as strict

| Change | Verdict |
|---|---|
| `a_liar_cannot_use_up_the_numbers` and `a_liar_cannot_put_one_candidate_after_another_out_of_range` are gone | Obsolete. A number now reaches the warden's machine only from a roster whose seal was verified, and forged ones are tried on real processes. A liar can still show an old roster, which has a unit test and is in the model. The count's way back from a stray number is still tested. |
| The model's liar shows only sealed rosters | Stricter on the whole: secrets must now be kept after a lie too, and there are two more mutants. Only the new lie, an infection, has the longer allowance. |
| The simulator submits half of its updates in batches | As strict. Both are real ways in, and the first now calls the second. |
| `withhold`, `slow-leader`, `censor`, `frame`, `revoke`, `equivocate`, `silent` | Not blunted: each costs within 11 ms of what it did, with about as many timeouts. |
| `views_that_are_never_finalized_...` and `no_views_pile_up_...` count views and not files | As strict, with the same limits. Without the throttle the first fails, with 846 views for 500. |
| A vote file whose header was never flushed, and the end of the aimed `rotation` | They follow the journal in one file. A damaged journal may no longer log that it votes, which is stricter. |
| `moved_site.rs`, and a new machine that restarts | The first asserted the wait of 90 s, which was the bug. It keeps its liars and partition. The second now crashes earlier. |
| A read-only disk, the fork's cold recovery, `freshness.rs`, and the check of NSEC3 ranges | Stricter. The old assertions and mutants remain. |
| The unit tests of spare files, returns, the date quorum and remembered damage | Obsolete. Each property but the spare file has a successor. |
| The view counter of `stalemate`, and the folders that were moved aside | The first only moved. The second has one more folder to keep. |
| The mempool, intake, sockets, confinement, faults between signing rounds, receipts and pinned encodings | They follow the code, and assert the same or more. |

### The planted bugs

Every pattern of `experiments/planted-bugs/run` still applies. The script was not run, as it builds nine times. Its nine bugs were put into one
build, behind a switch. All were caught: the four in the leases by `split`, and `early-ack`, `no-fence`, `small-quorum`, `unchecked-chunk` and
`trailing-nsec3` by seeds 0, 0, 8, 10 and 15. The script's own text of each bug was not compiled.

## The last changes of that day

A second reader checked the mends above by reading, and accepted them with two remarks. Seeds that draw both a hostile neighbour and signed acknowledgments have no run
with the neighbour alone, and sieges now run without the neighbour.

Two more tests failed at 76d6b2b.

- **The aimed search no longer found the planted stall of a fetch.** Two steps of its scenario show it, and the sample had skipped both. That kind of case now runs at every step. Accepted.
- **The candidate that fills its share of the reserve found no inode to start with.** Our first mend let the test go on with nothing filled, and the reader rejected it as
  weaker. Demanding 8 MB at that point then failed five times of five: the ticket comes only after the warden has taken the share back, so the test had not been filling a share at all.
  The candidate now takes two inodes and 8 MB while the share is lent, and all that is left once it has its ticket. We did not check that it still fails with a single share.
  Another reader found that version at least as strict, but true to its name only in part: a share has 16 MB or more, and the warden takes the rest back before it can be filled.
  The test should exhaust the share while it is lent. Until then, only a unit test shows that the reserve has more than one share.

## A limit that left out the flushes

Before release 0.3.0, `holders_that_hide_their_fences_cost_a_lease_and_a_delay` failed: its one seed took 749 ms, and the limit was 747. That seed had taken 741 at f784c946.
We suspected the pacemaker, but only the random numbers had shifted. These are the slowest updates of seeds 1 to 150, with one second of load, since the attackers lose their leases within it:

| Commit | Mean | Highest | Seeds at 747 ms or more |
|---|--:|--:|--:|
| f784c946 | 737.8 ms | 751 ms | 5 |
| 6fc5fd87 | 737.7 ms | 748 ms | 1 |

The log of the failing seed explains its 749 ms. The update just missed a block and waited 8 ms for the next, the three hops of ordering took 319 ms, and the lease and the last hop 422.
Four delays and a lease with its 3% for drift are 719 ms. So the limit left 20 ms beside the gap, while a simulated flush takes up to 4 ms and a hop can wait for two.

The test now plays five seeds, the old one among them. Each must keep to the sum of those terms, 759 ms, and four must keep to the old limit. The product did not change.
