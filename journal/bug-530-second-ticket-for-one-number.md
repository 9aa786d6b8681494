# Bugs 530, 531 and 453: a warden that has lost its count

A warden numbers its candidates from the folders that it finds. On an empty or restored disk it starts too low, and only a sealed roster can correct it.

## Bug 530: a second ticket for the number in force

`a_site_that_is_restored_to_a_superseded_incarnation` failed once. The disk had incarnation 1, and the log had 4. The warden signed a ticket for a new incarnation 4, which was void, and 5 took over.

The first guess was that candidates 2 and 3 had failed. There never was a candidate 3. A replica has caught up when it has *verified* its peers' version, but it reported the roster of its *stored* version, which trails by some flushes:

1. Candidate 2 reported while its store had reached the roster with incarnation 3. So the warden went on with 4.
2. Candidate 4 read that same roster, and found its number free. It then waited until it had stored its peers' version, which named another incarnation 4, and asked for a ticket by the roster that it had read before.
3. A candidate with a ticket is never deleted. So it took the place of the active replica, without a line in the log, and a third candidate followed.

No update or answer was at risk, since the log refuses such a ticket. It cost another load of the zone, and the room for it.

The first report now waits, for a second at most, until the store has what was verified. A candidate looks at its stored roster again just before it asks for a ticket. Step 3 can still happen if the
log takes the number after the ticket was signed, and now has its line.

The test passed 36 times of 36 on overloaded cores before the change, so it shows little. `a_restored_warden_signs_no_ticket_for_the_number_in_force` gives the simulated disk flushes of 30 to 60 ms.
It fails without both changes, and passes with either. Its first form failed for a wrong reason: it took a new candidate's lack of any ticket for a different ticket.

## Bug 531: a false `foreign-ticket`

The check of the promises found this. A restored incarnation 1 reported its own old roster in the same way. The warden counted that as a handover, and so as proof that its disk was current.
It then called its forgotten ticket for incarnation 3 a thief's. The wait above does not cover a store that takes longer, or peers that are out of reach at the start.
So a handover is such proof only if this run of the warden has signed the ticket.

## Bug 453: the zone was fetched twice

The same report came only after the zone had been fetched and stored, which took a minute [at 20 million names](seven-machines.md#the-whole-job). The candidate was then deleted with all that it had.

| Option | |
|---|---|
| Keep its data for the next candidate | It still writes the zone twice, needs room for a third copy, and changes the rule for deleting folders |
| Count on from the witness | A new machine has none |
| Have a scout ask before each recovery | It delays every repair, and changes the warden's state machine |
| **The candidate asks its peers while it loads** | Chosen. `Request::Size` already returns a sealed roster, and the warden already takes any sealed roster from a candidate |

A candidate without a ticket asks once a second until it has caught up, so a small zone never asks. It reports only if f + 1 sites show that its number is taken, since one liar could show the roster of a lost history.
That matters, because the report can also retire the active replica for a parked one that the roster names. It reports the highest number, or two liars could have the warden count up through all old rosters.
A model that had not written the change read it, and asked that forked peers be left out, which they now are.

It costs a second or two of fetching in vain, and one signature a second at each peer while a candidate loads. `a_candidate_whose_number_is_taken_does_not_load_the_zone_first` fails without it.
