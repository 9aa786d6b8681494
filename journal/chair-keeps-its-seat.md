# An honest chair keeps its seat, or gets it back

Figures are in ms, from `septet-lab sim --measure --delays deploy/world.csv`, in virtual time and one run each. Registrars are in Washington, whose site 2 is the first chair.

## The problem

[The check](check-of-the-stable-leader.md) of the stable leader found that honest chairs fell often: at most starts of a cluster, at any stalled link beside two dead sites, and when packet loss began.
A chair that had fallen came back only at a handover. With two more falls the chair was in Frankfurt or Tokyo, and stayed there.

## What we changed

| Change | Scene | Before | After |
|---|---|--:|--:|
| Open votes go again | The slowest update with sites 1 and 3 dead, when the link from 2 to 4 stalls | 2,754 | 1,235 |
| | The same from 4 to 2 | 2,777 | 1,050 |
| | The same from 2 to 6, the chair's longest link | Not run | **2,014** |
| One stall on each of four links lengthens the deadlines | Runs in which the chair falls as 1% loss begins, at 100 updates a second | 2 of 2 | 1 of 4 |
| They are remembered for 10 s, and also keep the chair from slowing down | The slowest at 1% loss and 3,000 a second | 1,767 to 2,147 | 1,047 to 1,890 |
| | Runs in which the chair falls there | 3 of 3 | **2 of 4** |
| The best chair returns by itself | The median, a minute after the chair was paused for 2 s | 370 | 340 |

**Votes go again** (`consensus/resend.rs`) when a link has been made anew, and with ever longer pauses while nothing is finalized. Simplex repeats only its votes to nullify.
Blocks go along only on a new link, where they are surely lost. Sending them whenever a view is stuck would add a window of blocks to links that may be the cause.
The pause that a new cluster's first chair used to take is gone. The 2,014 ms are [bug 58](bug-58-refusals-beside-two-hostile-sites.md)'s: that link takes longest to be found dead and made anew.

**The best chair returns** once it is off the bench, the log has its uptime, and the present chair has made 600 blocks. The ledger then ends the epoch, as it already did after the first signing.
The updates on their way took up to 564 ms. The count of blocks keeps a cluster whose terms fail from changing epochs too. We did not use time for that, since the log's time leaps after an outage.
A dead site stays benched. Before, each handover seated it first again.

## Options that lost

- **Forgive the first failure, or begin with 10 s on the bench.** One attack on the map keeps the updates of 0.6 to 0.7 s beyond 1,200 ms, which is 1% of a minute. So a hostile site must not get the chair twice in a minute.
  With 60 s, the p99 over the first minute was 924 for a chair and deputy that grind, and 1,177 for the first two chairs when they withhold. These are scripted attacks, and the search's worst would exceed 1,200.
- **Longer deadlines until a chair has failed once.** A hostile chair would get them too, and the worst plans leave under 100 ms of the 2 s.
- **Count one stall on each of three links.** Two hostile sites could then turn any honest site's one stall into longer deadlines.
- **Remember single stalls for only 2 s.** A chair whose blocks are late sends fewer packets, so fewer heartbeats stall, and the evidence faded just when it was needed. One run lost four leaders and took 2,058 ms.
- **Keep the chair through a restart of all sites.** Sites do not stop together, so the last ones have quit it before they stop. It returns after a minute.

When loss begins on all links in one instant, the first deadline comes after 450 ms, and often before four links have stalled. We found no evidence that comes sooner and that a hostile chair cannot forge.

Busy cores also leave gaps between heartbeats, and made chairs without any distance slow down to 15 blocks a second. So only a stall that the table's delays can explain now lengthens the gap between blocks.

## A hostile chair with registrars' keys

A chair without room is excused, and it can fill its room with its accomplices' updates. Only a limit of 5 s remained, and it could keep a busy registrar 4 s behind for good.
An honest chair shares out the room that each seal frees. So the excuse now ends when everything in flight was proposed after the registrar began to wait, and another registrar has over eight times as much of it.
Large updates and refused ones make honest shares differ by four times, which is why the factor is so large.

We first kept the excuse while the signers are behind. On starved cores a chair with one key then held all updates for 10 s, since its own work put the signers behind. Now that excuses it only towards a registrar with something in flight.
Both cases have only a unit test, because a simulated attacker has one key and computing takes no time there. **This does not keep the 2 s:** by calculation it adds the time to a seal, about 0.9 s on the map.

A chair that keeps all updates 200 ms late, or one registrar's 150 ms, loses its seat after 9 s.

## A registrar could frame a chair

A search of 182 runs from `late.txt` broke no bound: its slowest update took 1,931 ms, and 1,966 at a handover. But in one plan two sites that did not lead unseated the honest chair. They abstained, and their registrar sent large updates beyond its rate.
With two abstainers a deadline has only the slack to spare, and one site's quit ends the term.

We first blamed the voters' estimate of when an update is due, which takes all that waits to have come with the oldest. A burst behind an update in flight did seem due too soon, and that is mended, but the plan still worked.
The cause was the chair. With nothing due it slept until an update came or a block was executed, for up to 100 ms, although the next update became due meanwhile. It now looks again every 25 ms.
The plan then worked only after 7 s, when that registrar's queue was about full. We did not trace that. A registrar with over half a second of its rate waiting is beyond its share anyway, so its deadline is now up to a second later.

## The tests that had become weaker

| Test | Now |
|---|---|
| `worst.txt` | Each plan but the one that only pads makes a hostile site lead, and takes 1,517 to 1,903 ms. The bounds on the map fall from 2,600 and 3,400 to 2,000 |
| `late.txt` | The load and the links are as under rotating leaders, and two plans have a benched site again. A plan that takes under 1,400 ms fails, so a gang that no longer leads shows |
| `no_mix_of_faults_...` | Updates must take effect in the 12th block, as before, and in each of the next ten. The code needed no change |
| The paused sites | They include the chair |
| The pauses without a finalization | The bound is added again, and a return ends the pauses for 10 s and no longer |
| `leaders_that_stuff_their_blocks_...` | **The 400 ms cannot return.** A chair's deadline must allow for three hops and the longest gap, where a turn's allowed for two. The test is about room, so it now also demands that full blocks cost at most 25 ms more than empty ones. A second block would cost 50 |
| `a_registrar_that_keeps_changing_...` | **Without a period, the share of denials that wait cannot stay under half,** since each update now has its own version. A second test has a period, and allows 3% where the old one allowed 50% |
| `one_stall_or_a_slow_network_accuses_nobody` | Its rule is gone. A chair that stalls for longer than its deadline is benched, and returns. A stalled link unseats nobody, which a new test shows |
| `with_a_period_of_three_seconds_...` | See below |

That last test gave 60 or 61 in a thousand, and allowed 59. We suspected the ticks, and let each site put a tick's fence off by what the chair's place leaves it to spare. In Dallas the share fell from 49 to 38, and in Washington from 62 to 55.
But the log showed 20 waits in 16 periods. Four were the simulator's own writers, whose new names fell beside the denied one in a zone of 400. Each adds 3 in a thousand, about two are to be expected, and any change of the code draws them anew.
Rotating leaders gave 53 with three of them. So runs that measure denials now have 4,000 names, and the limit fell from 60 to 55, by what those waits add on average.

The test with the hostile neighbour found that its place in the NSEC3 chain got four new fences whenever the zone doubled, which the faster writers now reached. The token buckets are carried over.
At 1% loss, no update of a light load was late in ten seeds, so that part of bug 22 has a plain test. We thought the same of loss beside two sites that withhold their votes, but the two in that test no longer led.
When they are the first two chairs, one run in eight took 2,267 ms, so that part is still open. Beside any such pair the chair also fell at the onset, in six runs of six.

`a_step_that_was_tampered_with_is_refused` found a real flaw: seats that had not changed were written again, so a step had an entry that could be left out.

## Not done

- **A lasting cut link beside two dead sites** ([bug 1100](bug-1100-saved-and-never-sealed.md)) still stops the seals. Its journal has the design that we would build.
- **The targets for attacks and crashes are missed.** The worst known plans take up to 1,980 against 1,800. When the chair and its deputy die, the slowest update takes 1,182, and with the first two chairs 1,363, against 1,100.
  Afterwards updates take 530 to 715, against 600. [Nullify ahead](nullify-ahead.md) is not built.
