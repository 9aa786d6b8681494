# A check of the stable leader

A language model that wrote none of the code ran these scenes and read the tests. The code was commit 1b6cb665 of the
stable leader, before it was in the product. It was compared with f62ef85f, in which leaders take turns.
That commit lacks the later rule for bystanders. The machine had a load of 150 to 490 on 32 cores, so times on real processes prove little.

**No scene lost a saved update, stopped a cluster for good, or caused a panic.** Two targets were missed, and some tests are weaker than before.

## On real processes

A registrar sent 5 to 70 updates a second to all sites. Except in the rows on cuts, each saved name was then asked for at one site.

| Scene | Result |
|---|---|
| Seven sites 150 ms apart are all killed under load, four times | Updates were saved again within 4.1 s, and all 1,769 names were there |
| The chair is recovered, paused and killed, and paused beside two dead sites. With seven sites, and likewise with four | It healed each time, within 3 s |
| Three sites are dead for 15 s, and one returns | 1.3 to 2.1 s in three runs. One more took **25 s** at the highest load, and its logs were not kept |
| A site gets an older disk, and its vote is then needed | It healed |
| The chair is cut from one site for 12 s | The slowest update took 0.08 s. Beside two dead sites it took 0.8 s, and the next chair took over |
| Four sites: the chair's clock is an hour ahead, or all clocks are an hour ahead or behind, for 8 s | It healed. A chair with a wrong clock is replaced |
| A registrar sends to one site only, sends updates as they expire, or gives the chair alone a backlog of large updates | No chair was deposed, on four sites with a slack of 200 ms or 1 s. A first run was void, since its control deposed chairs too |
| It gives the chair alone 6,000 small updates at once | At 200 ms some runs deposed chairs, also when no other site was owed an update. Too few cores are the likely cause |
| The upgrade from 0.2.0, by `experiments/upgrade/in-two-groups.py` | Its judge found no wrong answer among 91,791, and no lost update. Times were late and not judged. The run ignored a warning of `export`, which is a fault of both commits |
| Seven idle sites for 30 s | 0.65 cores in all, as before. They wrote 71 MB against 59, and grew by 0.9 MB against 0.8 |

The first chair was replaced in most starts of a whole cluster, since sites do not start at the same moment.
One run of the script ended because a site's `replica.pid` was missing just after its restart. That did not recur.
A lasting cut of one direction, ten sites and large zones were not tried.

## In the simulator

Seeds 7100 to 7119 passed. So did six plans in which a registrar floods only the chair, only other sites, or all, with no view lost.
The table has the slowest update in ms, with `--measure --delays deploy/world.csv`.

| Scene | Stable leader | Turns |
|---|--:|--:|
| `--updates 3000 --seconds 5 --loss 1 --window-kib 2100`, seeds 1 to 3 | 2,037; 1,767; 2,147 | 2,089; 2,683; 2,324 |
| The medians of those | 903; 911; 901 | 1,079; 1,431; 1,327 |
| The views that honest leaders lost in those | 3; 1; 1 | 2; 2; 5 |
| `--updates 20 --kill 1@0 --kill 3@0 --stall 2-4@3`, seeds 1 and 2 | **2,758; 2,779** | 1,191; 1,352 |
| The same with `--stall 4-2@3`, seed 3 | 2,769 | 2,899 |
| With sites 5 and 7 dead, seed 1 | 2,551 | 2,728 |
| `--kill 1@0 --kill 3@0 --pause 2@3` | 3,518 | 5,603 |
| All seven are killed for a second | 3,712 | 3,356 |

- **One stall of the chair's link beside two dead sites broke the 2 s in all four runs.** With turns it did in two.
- **At 1% loss an honest leader lost a view in every run of 5 s**, which now costs a term. Two of three runs were late, though less so than with turns.

## The tests that changed

| Test | Is its successor as strict? |
|---|---|
| `worst.txt`, the two plans with `--benched 3 --benched 4` | **No.** Benching now moves the chair on to site 2, so sites 6 and 7 do not lead. A replay of the first took 824 ms |
| `worst.txt`, the two plans for an equivocation at a handover | **No.** Replays show that site 4 leads all three epochs, and no hostile site does |
| `worst.txt`, the rest | Yes. They aim at the seats, and the default bound falls to 15 D + 300 |
| `late.txt` | The bound is stricter, 2,000 ms for 2,600. But the load is halved, the links are wider, and no plan has benched sites |
| `planted.txt` | Yes, since each plan must still fail with its bug and pass without. The case of a benched leader is gone |
| `leaders_that_stuff_their_blocks_leave_the_next_one_room_for_all_that_waited` | **No.** Its bound rose from 400 to 480 ms |
| `a_registrar_that_keeps_changing_others_nsec3_records_makes_no_referral_wait` | **No.** The share of denials that wait was at most half, and is no longer checked. The longest wait is checked instead |
| The race beside paused sites 2 and 5, and bug 455 | **No.** They are unchanged, and so no longer pause a site that leads |
| The pauses without a finalization | **In part.** The test of a quarter of an hour no longer adds the bound to the pause. `a_return_ends_two_pauses`, and the check that a late finalization excuses few views, have no direct successor |
| `one_stall_or_a_slow_network_accuses_nobody` | **No.** One stall can now bench an honest chair |
| One leader's unsealed work | The limit rose from 500 to 700 ms by design. The test that adds it up to 2 s remains |
| Deeds in the hostile tests: garbled blocks from 8 to 1, wasted views from 4 to 1, forged updates from 8 to 2, false times from 2 to 1 | Weaker in amount, but not empty. Both sites must still do the deed, and the promises are checked as before. Fewer garbled blocks are tried |
| Deeds that only the chair now does | Yes. It must do as many as both did. The decoy for a notice is now asked of it alone |
| `slow_leaders_lose_their_turns_and_again_after_probation` | Open. Its second half was reported to fail, and was not run here |
| Hasty censors, bugs 181 and 1777, and the bounds without faults | Stricter |
| The scenes in `sim/unfinalized.rs`, `sim/full.rs` and `sim/heavy.rs`, and the pacemaker's back-off | Yes, by reading |
| The tests of turns, substitutes, and a benched site's turn to show a stall | Their rules are gone. The scene of a benched site after a step of the clocks remains |

## The test of uptime reports under one leader

Commit 7dad6bef changed `no_mix_of_faults_revives_anything_or_puts_the_time_ahead`, together with the code that it tests.
Updates had to take effect in the 12th block after the last fault. Now they must in each of the 16th to the 22nd.
Its checks of safety are unchanged.

That is stricter in one way, since updates must keep taking effect. But **it allows four more blocks, so it is not as strict**.
The 16 blocks stand for 4.8 s, against 3.6 s, without the time that a change of leader takes. Nothing was built for this check,
so whether the code passes at the 12th block is unknown. A test that keeps both checks would settle it.
