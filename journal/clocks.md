# No timer on the wall clock

[wrong-dates](wrong-dates.md) has since let the log's date go back, and taken the date out of the handshake.

## The problem

On [seven machines](separate-machines.md), clocks that were stepped by 0.5 s gave 1,256 marked answers in
a cluster that was otherwise healthy. Leases were on the uptime, but commonware's runtime has one clock,
the wall clock, and the links' rate limits and Simplex's deadlines run on it. A link whose clock goes back
finds itself over its limit, and is silent for as long as the step. Our own retries were on it too.

[The simulation](simulation.md) had found this earlier. We then restarted a replica at a step of 1.5 s,
and excused smaller ones in the checker. That treated the symptom, and cost an honest site its standing
for something that NTP does routinely.

## Options

| | Why not |
|---|---|
| Restart at every step | A leap second restarts all sites at once. |
| A monotonic clock that starts at the date, and is slewed towards it | One clock for both uses, but after a start with a wrong date it stays wrong for hours. |
| Patch commonware | A fork to keep. |
| **Give every task a runtime whose clock is the uptime** | Chosen. The others were not built. |

`replica/src/clock.rs` wraps the runtime once, so that a new timer is safe without a thought, and the date
has to be asked for by name. It is read in four places: for a block's time, for the vote on it, for the
age of the roster, and in a link's handshake. The warden, the server and the client already timed
with `Instant`. They read the date for signatures, cookies and the warden's slot, where it is meant.

## Durations between two sites' dates

That was not all. A leader took its pace, each registrar's share and the signers' backlog from its
ancestors' block times, which are other sites' clocks. Behind a leader that is 4 s ahead, every block is
1 ms after its parent, so shares were at their least and a backlog could not be seen. Now a block's date
only places it within one delay before it *arrived*. With true clocks that is the same figure as before.

A hostile leader can put the log 10 s ahead of a quorum's clocks. An honest site that was a few seconds
behind then refused the honest blocks that followed, though they added only 1 ms. That step is now never
too far ahead. Both of these were found by reading.

## Tested

In a third of the simulation's runs, clocks now jump anywhere within 4 s of true time, beside the other
faults. Such a site is no longer excused from anything.

With the timers put back on the date, 5 of the seeds 0 to 23 fail. As it is, none of 0 to 219 does.

Real clocks were stepped on two 8-core virtual machines. One had sites 5 and 6, and the other the rest and the
recorder of [the independent check](independent-check.md), at 300 updates a second, with `--refresh 40s` and no added delay.
Each step was undone after 8 to 12 s. At 20d4cce the run passed, with only the steps of an hour listed as faults.

| Step of five sites | Of sites 5 and 6 | Update p50, ms | p99, ms | Marked answers |
|--:|--:|--:|--:|--:|
| none | none | 31 to 45 | 73 to 172 | |
| +0.5 s | -0.5 s | 44 | 96 | 0 |
| -0.5 s | +0.5 s | 44 | 145 | 0 |
| none | +4 s | 38 | 97 | 0 |
| none | -4 s | 35 | 110 | 0 |
| +2 s | -2 s | 33 | 87 | 0 |
| none | +1 h | 40 | 875 | 10,659, all by 5 and 6 |
| none | -1 h | 34 | 131 | 1 |

A site that is an hour ahead takes its roster for old, and gets no votes for its blocks, so it costs the others what a
failed leader does.

**Two earlier runs of this schedule failed**, with about 1,000 gaps and up to 39 updates over 2 s, around seconds 55 and 120
of both. That looked like the step of 4 s. But the recorder reported being held up for as long as 0.98 s with the
processors 40% idle, and the period was that of TIME_WAIT: it was short of ports. The run that passed had
`net.ipv4.tcp_tw_reuse=1` on its machine, and the same load and steps. In the first run the two machines'
schedules were also 11 s apart.
