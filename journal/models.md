# Searching every state of the warden, and of the key

## The problem

Two outages in a row once made all seven wardens erase the zone, and hundreds of random rounds of faults had not found it. The
warden was then [rewritten as a state machine](warden-machine.md), which passed its unit tests. We wanted to know what it does in
the orders of events that nobody thinks of. [models-in-full](models-in-full.md) says what the models cover.

## The choices

| Question | Options | Chosen |
|---|---|---|
| How do the other six sites appear? | Seven machines, or one machine and a number of peers, or seven copies of one | The last two. One site with two faults has 11 million states already. Copies cost nothing more, and show the mistakes that all sites make together |
| What makes the search finite? | A bound on time, on incarnation numbers, or on faults | On faults. The machine's timers count down, so an outage of any length is a cycle of a few states |
| How is a full disk modelled? | As a state that lasts, or as one step with 3 or 10 failures in it | As one step. In a lasting one, each second of restarts would leave the recovery's timer with another value |
| How is liveness checked? | stateright's `eventually`, or a run to the goal from each state | A run from each state. `eventually` does not see cycles, and cannot add up timers. Runs soon meet, so their results are remembered |
| Where does it live? | In the lab, or in a crate of its own | In its own, behind a feature. stateright turns on features of serde and ahash, which the product would otherwise get |
| Does the key's model run the ledger? | The real `Affairs` with real dealings, or sets of resharings | Sets, with the sites sorted. Seven sites and three resharings have 43 million states even so |

The first search with one fault had 1,097,848 states. It had 185,687 once the model stopped telling apart seals that no report
depends on, and the machine stopped doubling its time limit in every outage.

## What the search found in the machine

None of these lost a secret or a version: the rules for deletion held from the first search on. Each has a unit test now.

| Fault | It takes | The rule now |
|---|---|---|
| A candidate was given up and run again without end | A disk that is lost just after a ticket. The next candidate gets the same number, and the roster then names that number | A candidate that finds other keys under its own number counts as named and lost |
| No candidate was ever in range again | A lie that raises the numbers, and a crash that parks a candidate with such a number | A report of being out of range discards all later incarnations |
| All sites stayed on a stale incarnation | Old folders and an old mark, and the recovery is called off | No recovery is called off while another incarnation may have a ticket |
| The incarnation in force was passed over, at all sites for good | A mark that could not be written, and a parked candidate | If the marked incarnation is gone, the lowest one above it runs. A report that names a lower one is believed too |
| All sites waited for a version that only their own disks had | An old mark, and a cold candidate after one that failed | An overdue candidate may read the disk, unless an operator forbade it |
| No site voted for a period | `stop_first` at all sites, whose turns fall together. No candidate then has a peer to follow, so none asks for a ticket | The stopped replica returns 5 s after the candidate has loaded, and not after its ticket |
| A site stopped answering in an outage | It is cut off after the old replica has stored the handover, and before the new one has. Both were ended at once | An overdue candidate answers until the active replica is back or has failed |
| A site stayed out of the roster until its next turn | A candidate lies that it is in force, and exits | An active replica that the roster does not name begins a recovery |
| A hostile candidate lived for two periods | It holds up its recovery until the site's turn has passed, and then takes over | A turn during a recovery asks for another. This replaced the rule that an overdue recovery does |

Writing the bound on a liar's life showed one more: each outage doubled the time limit up to eight periods, and a break-in just after
it lasted as long. The limit now doubles only for a process that is still loading.

One fault was in the store. After a handover that only the old replica had stored, and an old mark, the warden ended that replica
for its successor. The successor did not read the old folder, since it had an older version of its own, so no running replica at
any site had the seal. By our reading a full disk led there too. A replica now reads the site's other folders until its own roster
names it.

The key's model found no attack on the Rules as they are built. It shows that two details matter: a ticket must lapse even while it
waits on the log, and a site that has run out of keys must still be dealt to.

## What we guessed wrong

- Our first fix for the reused number discarded the candidate. The model refused it at once, since that erases the secrets of an
  incarnation with a ticket before any later seal is flushed.
- Our first fix for calling off marked a recovery as needed when a ticket was signed. Four commands got around that: a turn, stop,
  recover and call off. The rule now looks at the folders, and not at how the recovery began.
- Our first fix for the gap in answers left the candidate's restart to the active replica's return. A search of 21 million states
  found the run in which that replica does not return, and a liar gets a second period.
- Read literally, the attacker's bound counts a theft back to the first resharing that a stolen key had served. Under that reading the
  reuse of a one-time key is no attack, since the theft that uses it is outside the bound. So the model counts an abandoned
  resharing only at a site that has raised the alert for a reused key, with the Rule and without it.
