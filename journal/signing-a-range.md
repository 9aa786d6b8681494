# Signing a range at the pace of the cores

## The problem

A block ordered 2,048 names of the first signing, and six such blocks could be unsealed. Between continents a seal comes about a second after its block, so that was 12,600 names a second, or 3.5 hours for 160 million.
A rollover signed one name each millisecond, which would have taken 44 hours.

## Options

| Option | Why, or why not |
|---|---|
| One block orders a second's range, whose batches stream without further agreement | A version is one block, one step and one seal. A step of 250,000 names has 60 MB, which no peer could fetch, and every update behind it would wait. Versions within a block would need new rules for fences and for Rule 4.2 |
| The block says how many names | A new field, and a new limit for voters to check |
| The ledger walks by the steady time, with no word from the leader | Nothing would slow it down on slow cores |
| **Blocks order batches as before, and a window of them is on its way** | A stable leader makes a block every 10 to 20 ms at any distance. So no format changes, and Rules 4.1 and 4.2 are untouched |

A batch of the first signing has up to 8,192 names, by the size of the zone. A rollover now takes batches too, and keeps its small steps for a leader that offers none.
Voters accept two unsealed batches, and one more for each 10 ms of the longest delay: 18 between continents. In the first signing they accept three times as many.

## The window

The first design let the leader fill that whole window, and pause when a seal was late. In the simulator, on links of 13 Mbit/s, it put 18 MB ahead of the next block on each link, and three leaders in a row lost their terms.
Pausing would also have led to the same burst again, once all had drained.

The leader now keeps as many batches unsealed as were sealed within a target time, and a few more. That is the idea of TCP Vegas: the window settles at the signers' rate times the target, whatever limits that rate.
In a model with 900 ms to a seal it reaches its full size in about 10 s, and with signers of five batches a second no batch waits over 1.6 s.
On those thin links the leader still changed twice in a founding of 270,000 names. The least window of six large batches takes them 2 s.

While the zone is served, batches are 30 ms apart for each key that signs. That gives 34,000 names a second in a rollover, which take about two cores.

## Figures

The simulator's computing is free, so it shows only what the protocol allows. These are single runs on the map of five continents, with 100 updates a second:

    septet-lab sim --seed 1 --measure --delays deploy/world.csv --window-kib 4000 --updates 100 --seconds 8 --delegations 200000 --rolling

| | An update's median; p99, ms | Names a second |
|---|--:|--:|
| No rollover, 10,000 names | 319; 334 | |
| A rollover of 200,000 names, which ended within the run | 320; 360 | At least 24,000 |
| The first design, 100,000 names, before the links were rebuilt | 378; 429, against 345; 359 | 29,600 |

Both rollovers also had a change of leader. At 24,000 to 34,000 names a second, 160 million take 80 to 110 minutes.

In those runs 200,000 names were first signed and served 1.06 s later than 10,000. That is 180,000 names a second, while the window was still growing. No larger founding was simulated to its end.

A real site of four took 29 µs of CPU for each name, from its start until it served 1.6 million. That is 10 minutes for 160 million on eight cores, and seven sites need somewhat more.
The links carry 400 bytes a name, or 9 minutes at 1 Gbit/s. No run has had the cores to show both rates at once.

## What was left

A rollover still signs with the old key too. All signatures of an RRset share one inception and expiry, and execution may not read the old ones ([draft-ignores-signatures.md](draft-ignores-signatures.md)).
Keeping them would need a new form of leaf, and would spare half of the signatures.

The second signature adds about 70 bytes to each name. So a rollover of 160 million names needs 29 GB of segments, which a machine of 32 GB does not have.

A hostile leader can fill the voters' window without spacing. Between continents that puts 2.3 CPU-seconds ahead of updates, for as long as a rollover's walk lasts.
