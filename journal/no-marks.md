# The last marked answers beside two hostile sites

With two hostile sites the five honest ones are just a quorum. So every link between them counts, and so does each successor from its
first moment. D is the longest one-way delay. Figures are from the simulator unless they say otherwise.

## A link that stalls

On [seven machines](separate-machines.md#the-first-run-between-continents), under `withhold`, site 1 did not hear site 3 for 5.4 s, and 10,788 answers were marked.
The logs show how it ended. Site 3 heard site 1 throughout, so nobody had blocked or closed the link. A read gave up after 5 s, and a new link takes
three round trips of 123 ms: that is 5.37 s, and the logs have 5.38. **Why the bytes stopped is not known.** No packets were captured, and we
found nothing in commonware's sender or ours that could hold one direction of one link. `sim --measure --stall 3-1@2` plays that fault.

| Option | |
|---|---|
| `TCP_USER_TIMEOUT` | It would never mistake a busy peer for a dead link. But it sees no stall in a proxy or in the sender, and the simulator cannot test it |
| A second connection beside the first | Nothing would be lost, but commonware allows one for each peer |
| **Close a link that is silent for three round trips, a renewal and the slack** | Every peer speaks every 50 ms. At least 250 ms, and doubled each time within 30 s |

Three round trips are what a new link costs, so waiting that long first costs at most twice the better choice. With 1% loss at D = 100 no honest link was
closed in 30 s. The price: a process that stands still for over 260 ms loses its links once, and must fetch what it missed.

Three other waits went with it. A dialer noticed a lost link within 200 ms and tried again after up to 400, and now within 50 and 100. The kernel
sends a lost SYN again after 1 s, so another attempt begins every 250 ms. And signers repeat their open rounds as soon as a link is new.
A listener also kept a handshake open for over 5 s, long after its dialer had given up, so two hostile sites could have held all 1,024 places. Both ends now have one limit,
and the places follow from it. That is by arithmetic, and no attack was run.

| Sites 4 and 5 `withhold`, and a stall from 3 to 1, on the map | Marked, of about 1,530 | Longest wait of a query, of 1,612 ms |
|---|--:|--:|
| Without the watchdog | 318 | 1,638 |
| With it | 0 | 1,316 |
| With the signers' repeat too | 0 | 940 |

**A stall of one of the longest links still marks answers**, for about half a second: 149 between Sydney and Sao Paulo, 92 at D = 100, and 0 and 24 in
two runs at D = 25. Noticing it and making a new link take twelve delays, and a query waits for eight. Such a link is a third fault.

## A successor without links

A resharing opened 500 ms after the *first* ticket, which was meant as time for making links. But that was not so for a ticket that came just
behind a hostile site's, nor enough between far sites, and hostile sites with fast links hurry the rest. The handover does not need the
successor's acknowledgment, so it came into force unheard, and no honest site had five grants.

| Option | |
|---|---|
| The successor takes the sockets only with a lease | The other four honest sites still lack its grant |
| The ledger counts from the last ticket | Hostile tickets would put it off for ever |
| Sites acknowledge once they hear the newcomer | Three honest ones suffice for a handover, and all five need it |
| **Sites acknowledge 12 D + 200 ms after they saw its ticket** | An unhurried resharing takes about as long anyway |

In three plans at D = 100, queries for an unchanged name waited 116 to 215 ms, and now do not wait. A site that is hostile can still time its own
ticket, but can add no newcomer to a resharing that is open.

## A predecessor that slept

Two queries had waited 1.09 s "at a successor". They were its predecessor's. That one signs nothing after the handover, and must fetch the versions that its
last queries wait for. Its fetchers were in a pause of up to two retries, and afterwards only the fastest source was asked, which may be hostile.
At its own handover an incarnation now wakes them, and asks all sources. The longest wait in that plan fell from 1,098 to 574 ms.

## Proofs that were marked after 220 ms

That is the limit of 300 ms for [the seconds after an outage](bounded-waits.md#just-after-an-outage), less the 100 ms of a connection's first query. A candidate has no lease until it follows
the blocks. If it had published a version by then, it took that for an outage, and still had the short limit when it took over. Hostile sites can
make a proof wait longer. That happened in 4 of 5 runs of 8 s at D = 25, with a recovery every second. Now only an incarnation in force has outages.
The check's logs were not kept, so it is not proved that this was their cause. A replica now logs when its queries stop waiting, and why.

## Queries that were held at a handover

The warden sent clients to the successor, TCP first, and only then told it to start its server. On a starved machine that start takes hundreds of
milliseconds. Now the old replica keeps all clients until the new one reports that its threads run, or for 1 s at most. A replaced incarnation
keeps its links for that second longer.

**That has not ended the stalls on a starved machine.** On real processes, with 48 busy loops on the same three cores and about 29 handovers a run, 19 and 19 probes
took over 120 ms at a handover before, and 6, 15 and 15 after. The slowest took 774 and 407 ms before, and 520, 445 and 417 after. In the first of the three the report did not yet
wait for the threads. Samples of the successor's threads in its first 0.6 s show them waiting for a core, and never for a lock in the kernel. UDP was held as well
as TCP, so the check's finding itself, of TCP alone, was not reproduced.

## On real processes

`septet-lab bench` for 60 s on four cores, with 5,000 delegations, 100 updates and 2,500 queries a second. Sites 4 and 5 were hostile. Each run was made once.

| Attack | Delays | `--refresh` | Marked | Slowest update, ms |
|---|---|--:|--:|--:|
| `withhold` | None | 15 s | 0 | 563 |
| `withhold` | The map | 30 s | 0 | 2,104 |
| `withhold` | The map | 20 s | 0 | 2,082 |
| `grind,garble` at site 2, and `grind,slow-fence` at 5 | 25 ms | 20 s | 0 | 687 |
| `grind,slow-fence` | 25 ms | 20 s | 0 | 827 |
| `grind,slow-fence` | The map | 20 s | 0 | 2,294 |
