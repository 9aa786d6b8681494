# Bug 173: in an outage, a site refused a query as its old replica was restarted

**Fixed** by [taking turns](#taking-turns), apart from [bug 781](bug-781-restart-of-a-needed-replica.md). It takes more than two faults, and no answer is wrong. It breaks D9 and D41 of [the list of promises](../crates/check/promise-list.md), and Rule 4 of [the promise check](promise-check.md).

**How it showed.** In `septet-check run --disasters --guard --seed 9440312` at e660ed6, writes failed at all seven sites, just after six had begun a recovery. Twenty seconds later five wardens restarted their old replicas within about a second, since the recoveries were held up.
Site 5 refused a query 0.26 s after its own restart, with "this site cannot tell whether its data is current". The other six and the guard answered it. That was the only violation in the run, among 31,262 queries in outages.
In that fifth of a second site 5 refused three or four queries more than each of the others, and in the 2.6 s that followed just as many as they. The cores were shared with other work.

**Cause.** A warden restarts the replica of a held-up recovery if [its vote is missed](bug-49-fifth-vote.md), and it took the vote for missed whenever at least four other sites answered and stood still.
When all disks fail, that holds at every site. Recoveries that have begun together then restart their replicas together. A candidate gives no pledge, and a site counts as absent only [after 2 s](bug-120-refusals-when-an-outage-begins.md),
so three restarts leave too few pledges. With a large zone the refusals would last for a whole load. A run with `--disasters full-disks --seed 9440324` showed it again: four wardens within 0.31 s, and refusals at all seven sites.

**Fix.** A vote counts as missed only if just four other sites answer. If more do and the log stands still, they have a cause of their own, which no restart here can mend.

**Tests.** lab: `replicas_are_not_restarted_together_in_an_outage_in_which_all_sites_answer`, on real processes, was seen to fail without the fix. septet: `no_vote_is_missed_while_a_quorum_of_other_sites_stands_still` tests the rule alone.
With the fix, that run with full disks had no restart, and no such refusal after its first 1.5 s. It still failed, by the refusals that are described last, and by two late answers on three busy cores.
The first case, with seed 9440312, was run again once at e6f5600, and passed.

**Cost.** If three sites answer and withhold their votes, or two do beside one that is down, each is restarted when its recovery is overdue, and not 20 s after the ticket. That takes three faults.

**Open.** With just five sites running, each may be the one whose vote is missed, and an overdue recovery [restarts its replica in any case](bug-69-silent-sites.md). Recoveries that have begun together can then still restart three replicas at once.
`known_bug_173_five_sites_refuse_no_query_when_three_restart_their_held_up_replicas` shows it in the simulator. Turns begin a seventh of a period apart, so it takes operators or a common cause.
To stagger the restarts would help only a zone that loads within the gap, and was not built.

**The other refusals in `septet-check --disasters`.** Those that come about 20 s into a disaster are this bug. Those in its first seconds are not: no warden had restarted anything in the two runs whose logs we kept.
The disks do not fail at one moment. In four runs the sites gave their last unmarked answers from 0.2 s to 4 s after the disks were filled, and a site whose disk has failed refuses for as long as others vouch.
Those whose disks failed first refused longest, which was [bug 238](bug-238-failed-disk-follows-slowly.md).

## An attempt to break it

By reading only, and nothing was found. A stuck replica is still restarted when its recovery is overdue, since that does not ask for the scout's finding.
To put the earlier restart off, a fifth site must answer and not vote, which beside the stuck one and a silent one makes the three faults of the cost above. In `full-disks` with seed 9440324, no warden restarted a replica in the outage.

## One site after another (bug 437)

In [a later run](stricter-check.md) no disk had room for a candidate. Every scout saw five other sites with new seals, so all seven wardens suspended their replicas at once, and the zone was dark for 6 s.
A candidate that stands in also follows the seals, so a scout could not even see that a site had given up its vote.

Each warden now lags the one before it by 1.5 s. A suspension must have been called for during that whole time, and the limits for a handover and for the first overdue are that much longer.
A scout counts towards a spare vote only the sites that sign a claim of size, which takes a voting key. It sees a site go within 0.75 s, so the third warden finds its vote needed. In an outage, any three restarts span 3 s, by when the first site counts as absent.
The lag alone did not pass the test. A restarted replica took the queries back as soon as it had five pledges, before it had found any site absent, and so needed the next site's pledge just as that one restarted. It now waits for the absences.

| Option | Against it |
|---|---|
| A lock on the log | The warden reads nothing from the network, and hostile sites could hold it to keep a thief in place |
| Random delays | Three of seven collide too often, unless the delays are far longer |
| Slots by the date | Timers here never follow the date |

The limit from a site's turn is unchanged, so a thief stays no longer under rolling recovery. Site 7 is suspended 9 s later than before.
`five_sites_refuse_no_query_when_three_restart_their_held_up_replicas` was the expected failure, and now watches for 5 s more. `at_most_two_sites_suspend_their_replicas_for_a_common_cause` is new.
A zone that loads for longer than the lags add up to can still lose its pledges when recoveries are overdue together.

## Taking turns

The lags were a guess at how long a restart takes, and assumed that all timers began together. They stood in four places. What was left of this bug, of [166](bug-166-paused-survivors.md) and of [1015](bug-1015-stalls-on-small-disks.md) were the cases in which either was false.

**Fix.** Every restart or suspension for a held-up recovery now passes through `machine/departure.rs`. The scout says whether the cluster has room, and the lag only breaks ties.
Looking first is not enough, since two wardens can look at the same moment. So a replica stops signing claims of size 3 s before it goes, and other scouts count it as gone. [The manual](../docs/recovery.md#when-it-does-not-go-through) has the rule.

| Who | Can now |
|---|---|
| A thief with one accomplice | Stay 3 to 12 s longer before a restart or suspension that had no lag, and 3 s longer before the others. It can feign neither an outage nor two sites that are kept down |
| A thief beside two other faults | Put its overdue restart off by 150 s and the time for loading, at the default period. That is the cost (B18) |
| A thief that ignores the notice | Have another replica go together with its own, as it could by exiting |
| A site of 0.1.0 | Collide as before. Its replica ignores the new order, and its warden the new report |
| A crash or a restore | Nothing new. The notice is only in memory, and bears on no vote, pledge or file |

**Tests.** lab: `no_second_of_four_survivors_is_restarted_until_the_first_is_back` was seen to fail without the fix. septet: `scout::kept_down::together` runs four to seven machines with the scouts' rule, for 48 combinations of timers, loading times and delays.
It succeeds the expected failure. warden: `other_sites_put_an_overdue_restart_off_only_for_a_limited_time`. Neither the model nor the simulator has a scout that reports a lack of room.

**A gap in the simulator's checker.** Seed 35000000008 then failed P3. Of four sites, one was hostile and silent, and site 4's replica had been dead for 20 s. Its candidate now got the queries without a lag, and gave its older SOA, as the two sound sites did.
The checker counted site 4 as absent for those two, and never for itself. It now does while a candidate answers and the replica has no process.

**What remains.** A scout that hears nobody reports room, or a thief could stay by blinding it. With five clusters on three cores, replies took over the scout's 2 s, two restarts overlapped, and the lab's test failed. The sites were refusing queries before that, as in [bug 70](bug-70-dark-under-overload.md).

No test shows what remains under wardens of 0.1.0. The fault is in that program, of which the tests have only stored files, and a mock of it would test only the mock. That also holds for bug 1015.
