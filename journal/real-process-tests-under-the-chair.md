# Why tests on real processes failed under the chair

[The stable leader](stable-leader.md) was first kept out of the product because a dozen such tests had failed with it, on an overloaded machine. None had been diagnosed.
The machine was busy this time too, with a load of 120 to 320 on 32 cores.

## Refusals at handovers and restarts came from starved cores

We expected a hole in the leases, such as a successor on probation. There was none. Each of the four suspect tests passed when four clusters shared nine cores.
With eight clusters on those cores they failed, and the logs showed whole processes that were silent for 0.4 to 1.4 s. Beside two paused sites, that is a third fault, and a site must then refuse.

The comparison that had been missing settled it. `each_of_five_is_replaced_while_two_are_silent` ran twelve times with each design, four of each at a time on the same nine cores:

| | Failed |
|---|--:|
| Leaders take turns | 5 of 12 |
| The chair | 2 of 12 |

The SERVFAILs for `nsupdate` were [bug 272](bug-272-update-open-at-a-handover.md#the-successor-replies), which starved cores bring out with either design. It is now fixed.
`survivors_answer_every_query_while_their_replicas_are_restarted`, the tests on tight disks and `disk_and_memory_stay_flat` did not fail again. Their earlier logs were not kept, so their causes are not known.

## A hostile site no longer led often enough

Five hostile tests failed for a real reason: they waited for a deed that only a leader can do. A hostile chair is quit after one or two deeds, and leads again only when all others have failed.
The first port had lowered the counts, to 1 garbled block from 8, and even the lower counts were not always reached.

The tests now unseat honest chairs, by pausing each until its peers have quit it, until both hostile sites have done the deed as often as they had to under turns (`Siege::lead_until`).
That does not depend on the order of the seats, or on who survived the founding. It also adds failed terms and short pauses to each such scene, which the promises must survive.
Where a test claims that a site is benched for its deeds, that is checked first, and no hostile site is paused until then.

| Option | Why not |
|---|---|
| A fresh cluster for each deed | Attacks that vary from deed to deed would only ever play their first |
| A recovery, to begin a new epoch | Where all sites are equally far apart, the chair keeps its seat. The first port of the slow leaders' test hung on that |
| A switch in the replica that names the chair | It would be code in the product for tests alone |

`replay` had also stopped replaying: it took old updates only from blocks that came after its own last one, and a chair has none of those.

## A slow leader was no longer slow on busy cores

`slow_leaders_lose_their_turns_and_again_after_probation` failed on overloaded cores, because its two chairs kept their seats for 50 and 120 s. We first suspected the new rules of benching, but no site had complained.
The attack delayed its blocks up to the deadline that the table gives, which is only about 25 ms beyond the time at which sites complain. Both times grow when links stall, and busy cores look like that.
Four clusters on eight shared cores had 0.4 to 1.7 s added to their deadlines. So the chair was no later than an honest one might have been, and was rightly left alone.

The attack now adds what its own replica adds to a deadline. Where nothing stalls, it is the same as before. The test did not change. These runs were side by side on those cores:

| The attack | A hostile chair kept its seat for | The test took |
|---|--:|--:|
| Keeps to the table, one run | 41 to 54 s | 317 s |
| Uses the whole deadline, two runs | 2 to 7 s, in the first round | 197 and 200 s |

On busy cores the sites' deadlines differ, so the chair there misses one before it draws complaints. The simulator's `slow_leaders_lose_their_turns_...` tests have no such noise.
A larger slack in the test would have widened the 25 ms, but no fixed slack covers every load.

## A garbling leader crashed on its own block

`garbled_messages_blocks_and_requests_are_borne` waited for a site that was dead. We suspected the new links, but the attack had set a block's view to the largest number.
A leader does not verify its own blocks, so it built on that one, and adding 1 to the parent's view overflowed. Under turns a leader never built on its own block.
An honest replica keeps no such block, since it checks the view first. That sum is now checked, and so is the one for the parent's height. The test passed with extreme views and times forced into every garbled block.

## What probation costs a deputy

When a chair fails, its honest deputy has no lease until a later chair's block is final. On the map in the simulator, with the chair killed under 40 updates a second, Sydney's queries waited for 0.76 s in all, and each for 314 ms at most.
That is its round trip to a quorum. None was refused or marked, and no other site's query for an unchanged name waited. Probation takes 270 ms off the worst update under attack, so it stays.

## The check's limits

`septet-check` gave sites 3 s to find an outage, where promise D9 gives 12 D + 2 s between continents. It now reads D from the genesis. With the default delay nothing changes.

It once failed because it split the sites 14 s after one had been rolled back, while that one was still unfit. No document sets a time for that repair.
We did not lengthen the time for which such a site is excused, since that would excuse its refusals too. The next fault now waits until the status shows the site as sound, and the run fails if that takes 90 s, which checks promise D39 for the first time.
